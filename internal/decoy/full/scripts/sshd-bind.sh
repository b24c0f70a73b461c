# sshd starts only now, so that its sessions inherit the slot's boot time. It
# stores its process title over the environment, which is that of ssh.service.
env --ignore-environment PATH="$PATH" RUNTIME_DIRECTORY=/run/sshd SSHD_OPTS= "$PROGRAM" -D &
until [[ -s /run/sshd.pid ]]; do
	kill -0 $!
	sleep 0.002
done
