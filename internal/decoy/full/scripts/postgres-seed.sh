run_sql "CREATE DATABASE \"$DATABASE\" STRATEGY file_copy;
\\connect $DATABASE
SET search_path = public;
$SEED"
