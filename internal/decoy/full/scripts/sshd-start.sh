printf %s "$AUTHORIZED_KEY" >/etc/ssh/authorized_keys
printf '%s\n' 'AuthorizedKeysFile /etc/ssh/authorized_keys .ssh/authorized_keys .ssh/authorized_keys2' 'PrintLastLog no' >/etc/ssh/sshd_config.d/keys.conf
# These modules need the host's audit system, keyrings, resource limits and logind.
sed -i -E '/pam_(loginuid|keyinit|limits|systemd)\.so/d' /etc/pam.d/{sshd,common-session}
# pam_systemd would set these.
echo 'SetEnv XDG_SESSION_TYPE=tty XDG_SESSION_CLASS=user' >>/etc/ssh/sshd_config.d/keys.conf
touch --reference=/etc/passwd /etc/pam.d{,/sshd,/common-session} /etc/ssh{,/authorized_keys,/sshd_config.d{,/keys.conf}}
