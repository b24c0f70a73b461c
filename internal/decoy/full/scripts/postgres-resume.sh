# shellcheck disable=SC2154 # postgres-client.sh sets those variables.
[[ -f $log && -w $log ]] || log=/dev/null
# The first child has the server's PID. It waits for a line.
exec 4> >(read -r && exec_server </dev/null >>"$log" 2>&1)
server_pid=$!
exec 3<> <(:) # never readable, so that read sleeps without a fork
# The server starts with the files of its boot, and then repeats the visit's reload, which survives any error in them.
replaced_names=()
restore_files() {
	for name in "${replaced_names[@]}"; do
		rm -f "$data/$name"
		[[ ! -e $boot_copies/$name.changed ]] || mv -T "$boot_copies/$name.changed" "$data/$name"
	done
	replaced_names=()
}
trap restore_files EXIT
# The server checks these modes only when it starts.
data_mode=$(stat --format=%a "$data")
chmod u+rw,go= "$data"
for name in "${configuration_files[@]}"; do
	[[ -f $boot_copies/$name && ( ! -f $data/$name || $data/$name -nt $boot_copies/$name || $data/$name -ot $boot_copies/$name ) ]] || continue
	[[ ! -e $data/$name ]] || mv -T "$data/$name" "$boot_copies/$name.changed"
	replaced_names+=("$name")
	ln -sfT "$boot_copies/$name" "$data/$name"
done
key_mode=$(stat --dereference --format=%a "$data/server.key")
[[ $key_mode == 600 ]] || chmod u+rw,go= "$data/server.key" # a recording reports a new change time
log_size=$(stat --format=%s "$log")
echo >&4
until [[ -s $data/postmaster.pid && $(<"$data/postmaster.pid") == *ready* ]]; do
	kill -0 $server_pid || { tail "$log"; exit 1; }
	read -t 0.01 -u 3 || true
done
[[ $key_mode == 600 ]] || chmod "$key_mode" "$data/server.key"
restore_files
chmod "$data_mode" "$data"
if [[ -e $boot_copies/reloaded ]]; then
	kill -HUP $server_pid
	"${PROGRAM%/*}/pg_isready" --quiet || true # The server reloads before it accepts this connection.
fi
[[ ! -f $log ]] || truncate --size="$log_size" "$log" # it would show the restart
