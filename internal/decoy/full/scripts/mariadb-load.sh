# shellcheck disable=SC2154 # mariadb-client.sh sets those variables.
has_dump || exit 0
# A trigger would run again for each row. The server reads its file when it opens the table.
find_memory_tables
rename_triggers() {
	local definition base
	for definition in "${definitions[@]}"; do
		base=${definition%.frm}
		[[ ! -f $base$1 ]] || { mv "$base$1" "$base$2" && run_sql 'FLUSH LOCAL TABLES'; }
	done
}
rename_triggers .TRG .opt
run_sql "SET sql_mode = 'ANSI_QUOTES,NO_AUTO_VALUE_ON_ZERO,ALLOW_INVALID_DATES', time_zone = '+00:00', check_constraint_checks = 0, max_heap_table_size = 1 << 32, NAMES utf8mb4;
	$(<$dump_prefix.load)" >&2
rename_triggers .opt .TRG
if [[ $(compute_checksums) != "$(<$dump_prefix.sums)" ]]; then
	echo 'the checksum of a MEMORY table differs, so it has lost its rows' >&2
	exit 1
fi
rm $dump_prefix.*
