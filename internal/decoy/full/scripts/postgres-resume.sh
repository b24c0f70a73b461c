version=${PROGRAM%/bin/postgres}
data=/var/lib/postgresql/${version##*/}/main
log=/var/log/postgresql/postgresql-${version##*/}-main.log
exec 3<> <(:) # never readable, so that read sleeps without a fork
[[ -f $log && -w $log ]] || log=/dev/null
# The server checks these modes only when it starts.
read -r data_mode key_mode <<<"$(stat --printf='%a ' "$data" "$data/server.key")"
chmod u+rw,go= "$data"
[[ $key_mode == 600 ]] || chmod u+rw,go= "$data/server.key" # a recording reports a new change time
log_size=$(stat --format=%s "$log")
env --ignore-environment PATH="$PATH" LANG=C.UTF-8 "$PROGRAM" -D "$data" >>"$log" 2>&1 3<&- &
server_pid=$!
until [[ -s $data/postmaster.pid && $(<"$data/postmaster.pid") == *ready* ]]; do
	kill -0 $server_pid || { tail "$log"; exit 1; }
	read -t 0.01 -u 3 || true
done
chmod "$data_mode" "$data"
[[ $key_mode == 600 ]] || chmod "$key_mode" "$data/server.key"
[[ ! -f $log ]] || truncate --size="$log_size" "$log" # it would show the restart
