# The server does not start without its privilege tables.
reason=$(run_sql "SELECT 1 FROM mysql.global_priv, mysql.db, mysql.tables_priv, mysql.columns_priv LIMIT 0;
	SELECT 'busy' FROM information_schema.PROCESSLIST WHERE id <> CONNECTION_ID() LIMIT 1;
	SELECT CONCAT(variable_name, ' is set') FROM information_schema.SYSTEM_VARIABLES WHERE global_value_origin = 'SQL';
	SELECT CONCAT(table_name, ' has state in memory') FROM information_schema.TABLES
	WHERE table_schema NOT IN ('information_schema', 'performance_schema') AND (engine = 'MEMORY' OR table_type = 'SEQUENCE')")
[[ -z $reason ]] || exec echo "$reason"
server_pid=$(</run/mysqld/mysqld.pid)
kill "$server_pid"
tail --pid="$server_pid" --sleep-interval=0.01 --follow /dev/null
