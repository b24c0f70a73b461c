# sshd starts only now, so that its sessions inherit the slot's boot time. It
# stores its process title over the environment, which is that of ssh.service.
env --ignore-environment PATH="$PATH" RUNTIME_DIRECTORY=/run/sshd SSHD_OPTS= "$PROGRAM" -D &
server_pid=$!
exec 3<> <(:) # never readable, so that read sleeps without taking a PID
until [[ -s /run/sshd.pid ]]; do
	kill -0 $server_pid
	read -t 0.002 -u 3 || true
done
