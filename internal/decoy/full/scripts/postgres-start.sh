# shellcheck disable=SC2154 # postgres-client.sh sets those variables.
env --ignore-environment PATH="$PATH" LANG=C.UTF-8 "$PROGRAM" -D "$data" >"$log" 2>&1 &
server_pid=$!
exec 3<> <(:) # never readable, so that read sleeps without a fork
until [[ -s $log && $(<"$log") == *'ready to accept connections'* ]]; do
	kill -0 $server_pid || { tail "$log"; exit 1; }
	read -t 0.01 -u 3 || true
done
# The server removes its catalog caches when it starts, and a first connection would build them.
cp -r "$data"/../.cache/* "$data"
