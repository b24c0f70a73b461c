"${PROGRAM%/*}/psql" --no-psqlrc --set=ON_ERROR_STOP=1 --set=name="$LOGIN_USER" <<'END'
SELECT format('CREATE ROLE %I LOGIN SUPERUSER', :'name')
WHERE NOT EXISTS (SELECT FROM pg_roles WHERE rolname = :'name') \gexec
END
