version=${PROGRAM%/bin/postgres}
data=/var/lib/postgresql/${version##*/}/main
log=/var/log/postgresql/postgresql-${version##*/}-main.log
for file in "$data"/{postgresql.conf,postgresql.auto.conf,pg_hba.conf,server.key,server.crt,PG_VERSION}; do
	[[ -e $file && ! $file -nt $data/postmaster.opts ]] || exec echo "${file##*/} has changed"
done
kill -CONT -1 # a stopped process would block the shutdown, which ends abandoned statements
[[ -f $log && -w $log ]] || log=/dev/null
read -r server_pid <"$data/postmaster.pid"
log_size=$(stat --format=%s "$log")
kill -INT "$server_pid"
tail --pid="$server_pid" --sleep-interval=0.01 --follow /dev/null
[[ ! -f $log ]] || truncate --size="$log_size" "$log"
