# shellcheck disable=SC2154 # postgres-client.sh sets those variables.
# At a late start, the visit may have removed the log of the server that it has seen running.
: 2>/dev/null >"$log" || log=/dev/null
# The server waits for a line, so that its workers follow this script's last fork and get the PIDs of their imitations.
exec 4> >(read -r && exec_server </dev/null >"$log" 2>&1)
server_pid=$!
exec 3<> <(:) # never readable, so that read sleeps without a fork
echo >&4
until [[ -s $data/postmaster.pid && $(<"$data/postmaster.pid") == *ready* ]]; do
	kill -0 $server_pid || { tail "$log"; exit 1; }
	read -t 0.01 -u 3 || true
done
# The server removes its catalog caches when it starts, and a first connection would build them.
cp -r "$data"/../.cache/* "$data" || true
