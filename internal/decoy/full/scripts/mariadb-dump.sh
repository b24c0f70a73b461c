# shellcheck disable=SC2154 # mariadb-client.sh sets those variables.
find_memory_tables
((${#definitions[@]})) || exit 0
rm -f $dump_prefix.*
trap '[[ -f $dump_prefix.sums ]] || rm -f $dump_prefix.*' EXIT # A partial dump may have filled the disk.
# FLOAT is printed with six digits, and DOUBLE exactly.
run_sql "DELIMITER //
SET sql_mode = ANSI_QUOTES, lock_wait_timeout = 0, time_zone = '+00:00', group_concat_max_len = 1 << 24, NAMES utf8mb4, @count = 0, @load = '', @check = ''//
FOR t IN (SELECT table_schema, table_name, auto_increment FROM information_schema.TABLES
	WHERE engine = 'MEMORY' AND table_schema NOT IN ('information_schema', 'performance_schema')) DO
	SELECT GROUP_CONCAT(REPLACE(encoder, '?', name) ORDER BY position), GROUP_CONCAT('@c', position ORDER BY position),
		GROUP_CONCAT(name, ' = ', REPLACE(decoder, '?', CONCAT('@c', position))) INTO @values, @variables, @assignments
	FROM (SELECT CONCAT('\"', REPLACE(column_name, '\"', '\"\"'), '\"') AS name, ordinal_position AS position,
		CASE WHEN data_type = 'float' THEN 'CAST(? AS DOUBLE)' WHEN data_type RLIKE 'char|binary' THEN 'HEX(?)' WHEN data_type RLIKE '^(bit|enum|set)' THEN '? + 0' ELSE '?' END AS encoder,
		CASE WHEN data_type RLIKE 'char|binary' THEN 'UNHEX(?)' WHEN data_type RLIKE '^(bit|enum|set)' THEN 'CAST(? AS UNSIGNED)' ELSE '?' END AS decoder
		FROM information_schema.COLUMNS WHERE BINARY table_schema = t.table_schema AND BINARY table_name = t.table_name) AS c;
	SET @count = @count + 1, @name = CONCAT('\"', REPLACE(t.table_schema, '\"', '\"\"'), '\".\"', REPLACE(t.table_name, '\"', '\"\"'), '\"');
	SET @file = QUOTE(CONCAT('$dump_prefix.', @count)), @check = CONCAT(@check, 'CHECKSUM TABLE ', @name, ';');
	EXECUTE IMMEDIATE CONCAT('SELECT ', @values, ' INTO OUTFILE ', @file, ' CHARACTER SET latin1 FROM ', @name, ' LIMIT 18446744073709551615');
	SET @load = CONCAT(@load, IFNULL(CONCAT('ALTER TABLE ', @name, ' AUTO_INCREMENT = ', t.auto_increment, ';'), ''),
		'LOAD DATA INFILE ', @file, ' INTO TABLE ', @name, ' CHARACTER SET latin1 (', @variables, ') SET ', @assignments, ';');
END FOR//
IF @count = ${#definitions[@]} THEN
	SELECT @load INTO DUMPFILE '$dump_prefix.load';
	SELECT @check INTO DUMPFILE '$dump_prefix.check';
END IF//" >&2
[[ -f $dump_prefix.check ]] || exit 0
compute_checksums >$dump_prefix.sums
[[ -z $CRASH_DUMP_ID ]] || echo "$CRASH_DUMP_ID" >$dump_prefix.id
echo dumped
