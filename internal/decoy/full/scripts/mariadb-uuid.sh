run_sql 'SELECT uuid()'
