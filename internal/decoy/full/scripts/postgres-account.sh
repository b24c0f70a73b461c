run_sql "SELECT CASE
		WHEN rolname IS NULL AND NOT $HAS_EXISTED THEN ''
		WHEN rolpassword IS NULL OR rolvaliduntil < now() THEN '!'
		WHEN rolpassword <> $(format_initial_secret "split_part(rolpassword, '$', 3)") THEN rolpassword END
	FROM (SELECT) AS one_row LEFT JOIN pg_authid ON rolname = :'name'"
