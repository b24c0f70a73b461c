version=${PROGRAM%/bin/postgres}
data=/var/lib/postgresql/${version##*/}/main
log=/var/log/postgresql/postgresql-${version##*/}-main.log
# Only a reload survives an error in the settings of TLS. A setting that needs a restart has an error here.
is_reloadable() { [[ $(run_sql "SELECT count(*) FROM pg_file_settings WHERE error IS NOT NULL OR name ~* '^ssl' AND sourcefile ~ 'auto.conf\$'") == 0 ]]; }
for file in "$data"/{postgresql.conf,postgresql.auto.conf,pg_hba.conf,server.key,server.crt,PG_VERSION}; do
	[[ ${MAY_RELOAD:-} && $file == *.auto.conf && $file -nt $data/postmaster.opts ]] && is_reloadable && continue
	[[ -e $file && ! $file -nt $data/postmaster.opts ]] || exec echo "${file##*/} has changed"
done
kill -CONT -1 # a stopped process would block the shutdown, which ends abandoned statements
[[ -f $log && -w $log ]] || log=/dev/null
read -r server_pid <"$data/postmaster.pid"
log_size=$(stat --format=%s "$log")
kill -INT "$server_pid"
tail --pid="$server_pid" --sleep-interval=0.01 --follow /dev/null
[[ ! -f $log ]] || truncate --size="$log_size" "$log"
