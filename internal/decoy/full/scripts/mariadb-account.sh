name=${LOGIN_USER//\\/\\\\}
mariadb --user=mysql --skip-column-names --execute="SELECT authentication_string FROM mysql.user
	WHERE user = '${name//\'/\'\'}' AND '$SOURCE' LIKE host ORDER BY host = '$SOURCE' DESC, LENGTH(host) DESC LIMIT 1"
