kill -CONT -1 # a stopped process would block the shutdown, which ends abandoned statements
# The server does not start without its privilege tables.
# A start would run a configured replica. A prepared XA transaction keeps its locks without a connection.
reason=$(run_sql "SELECT 1 FROM mysql.global_priv, mysql.db, mysql.tables_priv, mysql.columns_priv LIMIT 0;
	SELECT CONCAT(variable_name, ' is set') FROM information_schema.SYSTEM_VARIABLES WHERE global_value_origin = 'SQL';
	SELECT CONCAT(table_name, ' has state in memory') FROM information_schema.TABLES
	WHERE table_schema NOT IN ('information_schema', 'performance_schema') AND (engine = 'MEMORY' OR table_type = 'SEQUENCE');
	SHOW ALL SLAVES STATUS; XA RECOVER")
[[ -z $reason ]] || exec echo "$reason"
# InnoDB stores only the highest id in use, and not those that it has reserved.
run_sql "USE mysql
DELIMITER //
SET sql_mode = ANSI_QUOTES, lock_wait_timeout = 1, innodb_lock_wait_timeout = 1, NAMES utf8mb4//
FOR t IN (SELECT * FROM information_schema.TABLES WHERE engine = 'InnoDB' AND auto_increment > 1) DO
	EXECUTE IMMEDIATE CONCAT('ALTER TABLE \"', REPLACE(t.table_schema, '\"', '\"\"'), '\".\"', REPLACE(t.table_name, '\"', '\"\"'), '\" AUTO_INCREMENT = ', t.auto_increment);
END FOR//" >&2 || true
server_pid=$(</run/mysqld/mysqld.pid)
kill "$server_pid"
tail --pid="$server_pid" --sleep-interval=0.01 --follow /dev/null
