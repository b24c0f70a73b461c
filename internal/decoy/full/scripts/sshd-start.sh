# The attacker never sees this host key: the proxy terminates SSH.
ssh-keygen -q -t ed25519 -N '' -f /etc/ssh/ssh_host_ed25519_key
printf %s "$AUTHORIZED_KEY" >/etc/ssh/authorized_keys
mkdir /etc/ssh/sshd_config.d /etc/update-motd.d
echo 'AuthorizedKeysFile /etc/ssh/authorized_keys .ssh/authorized_keys' >/etc/ssh/sshd_config.d/keys.conf
printf '#!/bin/sh\nuname -snrvm\n' >/etc/update-motd.d/10-uname
chmod +x /etc/update-motd.d/10-uname
cat >/etc/pam.d/sshd <<END
session optional pam_motd.so motd=/run/motd.dynamic
session optional pam_motd.so noupdate
session required pam_unix.so
END
