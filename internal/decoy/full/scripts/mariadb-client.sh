# The visit may have removed either account, or changed the defaults of a session.
run_sql() {
	local options=(--skip-column-names --execute="$1"
		--init-command="SET sql_log_off = 1, sql_mode = 0, sql_select_limit = 1000, max_statement_time = 0, sql_big_selects = 1, sql_safe_updates = 0, autocommit = 1")
	mariadb --user=mysql "${options[@]}" || mariadb --user=root "${options[@]}"
}
name=${LOGIN_USER//\\/\\\\}
name="'${name//\'/\'\'}'"
