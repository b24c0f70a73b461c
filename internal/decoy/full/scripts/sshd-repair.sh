# The visit may have removed the host's key, or the settings that accept it. Its own
# files stay as they are, so sshd then gets those settings as arguments.
kill -0 "$(</run/sshd.pid)"
grep -qF "${AUTHORIZED_KEY%$'\n'}" /etc/ssh/authorized_keys || printf '\n%s' "$AUTHORIZED_KEY" >>/etc/ssh/authorized_keys
settings=$("$PROGRAM" -T)
if [[ $settings != *'authorizedkeysfile /etc/ssh/authorized_keys'* || $settings != *'pubkeyauthentication yes'* ]]; then
	kill "$(</run/sshd.pid)"
	while [[ -e /run/sshd.pid ]]; do sleep 0.002; done
	env --ignore-environment PATH="$PATH" "$PROGRAM" -o 'AuthorizedKeysFile /etc/ssh/authorized_keys .ssh/authorized_keys .ssh/authorized_keys2' -o 'PubkeyAuthentication yes'
	until [[ -s /run/sshd.pid ]]; do sleep 0.002; done
fi
