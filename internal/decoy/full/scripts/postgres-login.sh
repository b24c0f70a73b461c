run_sql "SELECT format('CREATE ROLE %I LOGIN SUPERUSER PASSWORD %L', :'name', $(select_initial_secret))
WHERE NOT EXISTS (SELECT FROM pg_roles WHERE rolname = :'name') \gexec"
