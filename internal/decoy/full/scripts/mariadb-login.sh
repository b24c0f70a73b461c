: "${name:?}"
run_sql "DELIMITER //
IF NOT EXISTS (SELECT 1 FROM mysql.global_priv WHERE user = $name AND host <> 'localhost') THEN
	CREATE USER $name@'%';
	GRANT ALL ON *.* TO $name@'%';
	UPDATE mysql.global_priv SET priv = JSON_REMOVE(priv, '$.password_last_changed') WHERE user = $name;
END IF//"
