version=${PROGRAM%/bin/postgres}
data=/var/lib/postgresql/${version##*/}/main
log=/var/log/postgresql/postgresql-${version##*/}-main.log
for file in "$data"/{postgresql.conf,postgresql.auto.conf,pg_hba.conf,server.key,server.crt,PG_VERSION}; do
	[[ -e $file && ! $file -nt $data/postmaster.opts ]] || exec echo "${file##*/} has changed"
done
reason=$(run_sql "SELECT 'busy' FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid() LIMIT 1")
[[ -z $reason ]] || exec echo "$reason"
read -r server_pid <"$data/postmaster.pid"
log_size=$(stat --format=%s "$log")
kill -INT "$server_pid"
tail --pid="$server_pid" --sleep-interval=0.01 --follow /dev/null
truncate --size="$log_size" "$log"
