version=${PROGRAM%/bin/postgres}
data=/var/lib/postgresql/${version##*/}/main
log=/var/log/postgresql/postgresql-${version##*/}-main.log
env --ignore-environment PATH="$PATH" LANG=C.UTF-8 "$PROGRAM" -D "$data" >"$log" 2>&1 &
until grep --quiet --no-messages ^ready "$data/postmaster.pid"; do
	kill -0 $! || { tail "$log"; exit 1; }
	sleep 0.01
done
