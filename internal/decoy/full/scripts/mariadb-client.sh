# The visit may have removed the directory of the socket. The machine's scripts then use an abstract one.
socket_options=()
[[ -w /run/mysqld ]] || socket_options=(--socket=@mysqld)
# The visit may have removed either account, or changed the defaults of a session.
run_sql() {
	local options=("${socket_options[@]}" --skip-column-names --execute="$1"
		--init-command="SET sql_log_off = 1, sql_mode = 0, sql_select_limit = 1000, max_statement_time = 0, sql_big_selects = 1, sql_safe_updates = 0, autocommit = 1")
	setpriv --reuid=mysql mariadb --user=mysql "${options[@]}" || mariadb --user=root "${options[@]}"
}
# The files with this prefix have the rows of MEMORY tables. A recording ignores them, like InnoDB's.
dump_prefix=/var/lib/mysql/ib_memory
# has_dump succeeds if those files have every confirmed row.
has_dump() { $HAS_DUMP || { [[ $CRASH_DUMP_ID ]] && grep --quiet --no-messages --line-regexp --fixed-strings -e "$CRASH_DUMP_ID" $dump_prefix.id; }; }
# find_memory_tables sets definitions to the path of each. It runs no program, since one that the visit has removed would find none.
find_memory_tables() {
	local LC_ALL=C file offset byte
	definitions=()
	for file in /var/lib/mysql/*/*.frm; do
		[[ -f $file && -r $file ]] || continue
		# Byte 3 is the table's engine, and byte 61 that of its partitions. 6 is MEMORY, and 20 partitioning.
		for ((offset = 0; offset <= 61; offset++)); do
			IFS= read -r -n 1 -d '' byte || break
			((offset != 3)) || [[ $byte == $'\x14' ]] || break
		done <"$file"
		[[ $byte != $'\x06' ]] || definitions+=("$file")
	done
}
compute_checksums() { run_sql "SET sql_mode = ANSI_QUOTES, NAMES utf8mb4; $(<$dump_prefix.check)"; }
