# Makes the disk, kernel and initrd of the reference server in the current directory.
# It is the archive as Debian's packages installed it, with only what an operator
# configures: a name, a network, remote logins, mail relaying and the database "scratch".
set -eu
archive_path=$1 hostname=$2 address=$3 gateway=$4 password=$5
mkdir root
tar --extract --numeric-owner --xattrs --xattrs-include='*' --file="$archive_path" --directory=root
cp root/boot/vmlinuz-* kernel
cp root/boot/initrd.img-* initrd
cd root/etc
echo "$hostname" >hostname
printf '127.0.0.1\tlocalhost\n127.0.1.1\t%s\n\n# The following lines are desirable for IPv6 capable hosts
::1     localhost ip6-localhost ip6-loopback\nff02::1 ip6-allnodes\nff02::2 ip6-allrouters\n' "$hostname" >hosts
echo "nameserver $gateway" >resolv.conf
echo '/dev/vda / ext4 errors=remount-ro 0 1' >fstab
printf 'auto eth0\niface eth0 inet static\naddress %s/24\ngateway %s\n' "$address" "$gateway" >network/interfaces.d/eth0
echo 'PermitRootLogin yes' >ssh/sshd_config.d/root.conf
sed -i 's/^bind-address.*/skip-name-resolve/' mysql/mariadb.conf.d/50-server.cnf
echo "listen_addresses = '*'" | tee -a postgresql/*/main/postgresql.conf
echo 'host all all all scram-sha-256' | tee -a postgresql/*/main/pg_hba.conf
sed -i "s/^myhostname.*/myhostname = $hostname/" postfix/main.cf
printf '%s\n' "mynetworks = 198.18.0.0/15" 'smtpd_sasl_auth_enable = yes' 'cyrus_sasl_config_path = /etc/postfix/sasl' >>postfix/main.cf
echo 'mech_list: PLAIN LOGIN' >postfix/sasl/smtpd.conf
cat >rc.local <<END
#!/bin/sh -e
rm /etc/rc.local
(
	systemctl is-system-running --wait || true
	echo root:$password | chpasswd
	runuser -u postgres -- psql -c "ALTER ROLE postgres PASSWORD '$password'" -c 'CREATE DATABASE scratch'
	mariadb -e "CREATE DATABASE scratch; GRANT ALL ON *.* TO root@'%' IDENTIFIED BY '$password' WITH GRANT OPTION"
	sync
	echo reference server is ready
) >/dev/kmsg 2>&1 &
END
chmod +x rc.local
cd ../..
mkfs.ext4 -q -d root disk 40G
rm -r root
