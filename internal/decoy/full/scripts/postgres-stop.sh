# shellcheck disable=SC2154 # postgres-client.sh sets those variables.
if [[ ! ${KEEPS_CONFIGURATION:-} || ! -d $boot_copies ]]; then
	for file in "${configuration_files[@]/#/$data/}"; do
		[[ -e $file && ! $file -nt $data/postmaster.opts ]] || exec echo "${file##*/} has changed"
	done
fi
kill -CONT -1 # a stopped process would block the shutdown, which ends abandoned statements
[[ ! -d $boot_copies || $(run_sql 'SELECT pg_conf_load_time() > pg_postmaster_start_time()' 2>/dev/null) != t ]] || : >"$boot_copies/reloaded"
[[ -f $log && -w $log ]] || log=/dev/null
read -r server_pid <"$data/postmaster.pid"
log_size=$(stat --format=%s "$log")
kill -INT "$server_pid"
tail --pid="$server_pid" --sleep-interval=0.01 --follow /dev/null
[[ ! -f $log ]] || truncate --size="$log_size" "$log"
