if $NEEDS_KEYS; then
	while IFS=: read -r name _ _ _ _ home _; do
		if [[ $name == "$LOGIN_USER" && -f $home/.ssh/authorized_keys ]]; then
			printf '%s\n' "$home" "$(<"$home/.ssh/authorized_keys")"
			break
		fi
	done </etc/passwd
else
	while IFS=: read -r name hash _; do
		if [[ $name == "$LOGIN_USER" ]]; then
			[[ $hash != "$INITIAL_HASH" && ($hash != '*' || $name == root) ]] || exit 0
			printf '%s\n' "${hash:-!}"
			exec perl -e 'print "valid" if $ARGV[0] && crypt(pack("H*", $ENV{PASSWORD_HEX}), $ARGV[0]) eq $ARGV[0]' -- "$hash"
		fi
	done </etc/shadow
	if $HAS_EXISTED; then echo '!'; fi
fi
