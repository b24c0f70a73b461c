if $NEEDS_KEYS; then
	patterns=(.ssh/authorized_keys .ssh/authorized_keys2)
	! read_settings || read -ra patterns < <(read_setting authorizedkeysfile)
	while IFS=: read -r name _ id _ _ home _; do
		[[ $name == "$LOGIN_USER" ]] || continue
		for path in "${patterns[@]}"; do
			path=${path//'%h'/"$home"} path=${path//'%u'/"$name"} path=${path//'%U'/"$id"} path=${path/#'~/'/"$home/"}
			[[ $path == /* ]] || path=$home/$path
			[[ ! -f $path ]] || printf '%s\0' "$path" "$(<"$path")"
		done
		break
	done </etc/passwd
else
	while IFS=: read -r name hash _; do
		if [[ $name == "$LOGIN_USER" ]]; then
			[[ $hash != "${INITIAL_HASH%\$*}"\$* && ($hash != '*' || $name == root) ]] || exit 0
			printf '%s\n' "${hash:-!}"
			exec perl -e 'print "valid" if $ARGV[0] && crypt(pack("H*", $ENV{PASSWORD_HEX}), $ARGV[0]) eq $ARGV[0]' -- "$hash"
		fi
	done </etc/shadow
	if $HAS_EXISTED; then echo '!'; fi
fi
