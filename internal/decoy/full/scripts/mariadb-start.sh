log=/var/log/mysql/error.log
env --ignore-environment PATH="$PATH" "$PROGRAM" >"$log" 2>&1 &
server_pid=$!
exec 3<> <(:) # never readable, so that read sleeps without a fork
until [[ -s $log && $(<"$log") == *'ready for connections'* ]]; do
	kill -0 $server_pid || { tail "$log"; exit 1; }
	read -t 0.01 -u 3 || true
done
