# A stand-in for an operator's virtual machine: Debian's sshd in mount and PID
# namespaces of its own, with a tmpfs on /run, /root, /tmp and /var/log. It is not a
# sandbox: a session is root on all other files of this machine.
# It needs a key in its directory: ssh-keygen -t ed25519 -N '' -f key
set -e
key=$(cat key)
for directory in /run /root /tmp /var/log; do mount -t tmpfs -o mode=755 tmpfs $directory; done
mkdir /run/sshd
touch /var/log/lastlog
(umask 077 && echo "$key" >/run/key)
ssh-keygen -y -f /run/key >/run/authorized_keys
hostname operator-vm
# Without this entry, hostname -f waits for DNS.
if [ -e /etc/hosts ]; then
	echo 127.0.1.1 operator-vm | cat /etc/hosts - >/run/hosts
	mount --bind /run/hosts /etc/hosts
fi
cd /
# sftp-server reports this limit, which is that of systemd.
prlimit --pid $$ --nofile=1024:
exec /usr/sbin/sshd -D -e -f /dev/null -h /run/key -p "$1" -o AuthorizedKeysFile=/run/authorized_keys \
	-o PasswordAuthentication=no -o PrintLastLog=no -o 'Subsystem=sftp /usr/lib/openssh/sftp-server'
