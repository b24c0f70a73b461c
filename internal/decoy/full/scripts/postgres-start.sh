version=${PROGRAM%/bin/postgres}
data=/var/lib/postgresql/${version##*/}/main
log=/var/log/postgresql/postgresql-${version##*/}-main.log
env --ignore-environment PATH="$PATH" LANG=C.UTF-8 "$PROGRAM" -D "$data" >"$log" 2>&1 &
server_pid=$!
exec 3<> <(:) # never readable, so that read sleeps without a fork
until [[ -s $log && $(<"$log") == *'ready to accept connections'* ]]; do
	kill -0 $server_pid || { tail "$log"; exit 1; }
	read -t 0.01 -u 3 || true
done
# The first connection to a database builds its catalog cache, for which a session
# should not wait. Each sends a StartupMessage and a Terminate.
for database in postgres scratch; do
	printf -v length '\\x%x' $((33 + ${#database}))
	exec 3<>"/dev/tcp/127.0.0.1/$PORT"
	printf '\0\0\0%b\0\3\0\0user\0postgres\0database\0%s\0\0X\0\0\0\4' "$length" $database >&3
	mapfile -u 3
done
