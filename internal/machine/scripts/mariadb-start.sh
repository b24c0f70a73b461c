log=/var/log/mysql/error.log
env --ignore-environment PATH="$PATH" "$PROGRAM" >"$log" 2>&1 &
until [[ -s $log && $(<"$log") == *'ready for connections'* ]]; do
	kill -0 $! || { tail "$log"; exit 1; }
	sleep 0.01
done
