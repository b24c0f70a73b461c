# Process 1 of an operator's guest, on the read-only disk of the bundled one. The test sets these variables.
: "${address:?}" "${gateway:?}" "${key:?}"
export PATH=/usr/sbin:/usr/bin
modprobe -a overlay virtio_net
mount -t tmpfs tmpfs /mnt
mkdir -p /mnt/{upper/{home,tmp,root/.ssh,run/sshd},work,root}
mount -t overlay -o lowerdir=/,upperdir=/mnt/upper,workdir=/mnt/work overlay /mnt/root
cd /mnt/root
for directory in dev proc sys; do mount --rbind /$directory $directory; done
for file in passwd group shadow; do cp etc/$file- etc/$file; done
hostname operator-vm
hostname >etc/hostname
echo 127.0.1.1 operator-vm >etc/hosts
echo "$key" >root/.ssh/authorized_keys
ip address add "$address/30" dev eth0
ip link set eth0 up
ip route add default via "$gateway"
date -s 2020-01-01
exec chroot . bash -c '/usr/sbin/sshd; while :; do sleep 1d; done'
