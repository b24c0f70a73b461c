# The visit may have removed either account.
run_sql() {
	mariadb --user=mysql --skip-column-names --execute="$1" || mariadb --user=root --skip-column-names --execute="$1"
}
name=${LOGIN_USER//\\/\\\\}
name="'${name//\'/\'\'}'"
