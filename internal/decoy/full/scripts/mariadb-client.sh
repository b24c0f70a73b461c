# The visit may have removed either account, or changed the defaults of a session.
run_sql() {
	local options=(--skip-column-names --execute="$1"
		--init-command="SET sql_log_off = 1, sql_mode = 0, sql_select_limit = 1000, max_statement_time = 0, sql_big_selects = 1, sql_safe_updates = 0, autocommit = 1")
	setpriv --reuid=mysql mariadb --user=mysql "${options[@]}" || mariadb --user=root "${options[@]}"
}
# The files with this prefix have the rows of MEMORY tables. A recording ignores them, like InnoDB's.
dump_prefix=/var/lib/mysql/ib_memory
# has_dump succeeds if those files have every confirmed row.
has_dump() { $HAS_DUMP || { [[ $CRASH_DUMP_ID ]] && grep --quiet --no-messages --line-regexp --fixed-strings -e "$CRASH_DUMP_ID" $dump_prefix.id; }; }
# list_memory_tables prints the path of each definition, with a NUL.
list_memory_tables() {
	local file engine
	read_byte() { od --address-radix=n --format=u1 --skip-bytes="$1" --read-bytes=1 "$file"; }
	while IFS= read -r -d '' file; do
		# Byte 3 is the table's engine, and byte 61 that of its partitions. 6 is MEMORY, and 20 partitioning.
		engine=$(read_byte 3)
		((engine != 20)) || engine=$(read_byte 61)
		((engine != 6)) || printf '%s\0' "$file"
	done < <(grep --files-with-matches --null --recursive --include='*.frm' -e MEMORY -e partition /var/lib/mysql)
}
compute_checksums() { run_sql "SET sql_mode = ANSI_QUOTES, NAMES utf8mb4; $(<$dump_prefix.check)"; }
