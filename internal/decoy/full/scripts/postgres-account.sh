"${PROGRAM%/*}/psql" --no-psqlrc --no-align --tuples-only --set=name="$LOGIN_USER" <<'END'
SELECT CASE WHEN rolvaliduntil < now() THEN '!' ELSE rolpassword END FROM pg_authid WHERE rolname = :'name'
END
