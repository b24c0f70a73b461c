# A stand-in for an operator's virtual machine: Debian's sshd in mount and PID
# namespaces of its own, where every directory that a session changes is a tmpfs.
set -e
key=$(cat key)
for directory in /run /root /tmp /var/log; do mount -t tmpfs -o mode=755 tmpfs $directory; done
mkdir /run/sshd
(umask 077 && echo "$key" >/run/key)
ssh-keygen -y -f /run/key >/run/authorized_keys
hostname operator-vm
cd /
exec /usr/sbin/sshd -D -e -f /dev/null -h /run/key -p "$1" -o AuthorizedKeysFile=/run/authorized_keys \
	-o PasswordAuthentication=no -o PrintLastLog=no -o 'Subsystem=sftp /usr/lib/openssh/sftp-server'
