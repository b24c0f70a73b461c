: "${name:?}"
# An account that stands for one of the persona's has no password and no password_last_changed.
hash=$(run_sql "SELECT CASE
		WHEN JSON_VALUE(priv, '$.authentication_string') <> '' THEN JSON_VALUE(priv, '$.authentication_string')
		WHEN JSON_VALUE(priv, '$.plugin') <> 'mysql_native_password' THEN '!'
		WHEN JSON_EXISTS(priv, '$.password_last_changed') THEN '-'
		ELSE 'initial' END
	FROM mysql.global_priv
	WHERE user = $name AND ('$SOURCE' LIKE host OR
		host LIKE '%/%' AND INET_ATON('$SOURCE') & INET_ATON(SUBSTRING_INDEX(host, '/', -1)) = INET_ATON(SUBSTRING_INDEX(host, '/', 1)))
	ORDER BY host = '$SOURCE' DESC, LENGTH(host) DESC LIMIT 1") || {
	# The server keeps the accounts of a dropped table in memory.
	run_sql 'DO 0' || exit
	if definition=$(run_sql "SHOW CREATE USER $name@'%'"); then
		[[ $definition =~ \*[0-9A-F]{40} ]] && hash=${BASH_REMATCH[0]} || hash=initial
	fi
}
if [[ -z $hash ]] && $HAS_EXISTED; then
	hash='!'
fi
printf '%s\n' "${hash#initial}"
