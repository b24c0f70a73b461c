# InnoDB ignores FLUSH while its commits are asynchronous.
# A table without a log is marked as crashed while it is open. Closing a sequence would drop its cache.
run_sql "USE mysql
DELIMITER //
SET sql_mode = ANSI_QUOTES, lock_wait_timeout = 0, NAMES utf8mb4//
IF @@innodb_flush_log_at_trx_commit = 0 THEN
	SET GLOBAL innodb_flush_log_at_trx_commit = 1;
	FLUSH LOCAL ENGINE LOGS;
	SET GLOBAL innodb_flush_log_at_trx_commit = 0;
ELSE
	FLUSH LOCAL ENGINE LOGS;
END IF//
FOR d IN (SELECT schema_name FROM information_schema.SCHEMATA WHERE schema_name NOT IN ('information_schema', 'performance_schema', 'mysql', 'sys')) DO
	FOR t IN (SELECT table_name FROM information_schema.TABLES WHERE table_schema = d.schema_name AND table_type = 'BASE TABLE' AND engine <> 'InnoDB') DO
		EXECUTE IMMEDIATE CONCAT('FLUSH LOCAL TABLES \"', REPLACE(d.schema_name, '\"', '\"\"'), '\".\"', REPLACE(t.table_name, '\"', '\"\"'), '\"');
	END FOR;
END FOR//" >&2
