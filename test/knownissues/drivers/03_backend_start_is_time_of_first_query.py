#!/usr/bin/python3 -B
"""No fault: a PostgreSQL connection is idle for 5 s after its login. After the handoff, backend_start omits that time.

With --control a statement follows the login at once.
"""
import time

from labkit import IS_CONTROL, begin_visit, connect_postgres, get_address, run_check, run_query


def check_age() -> tuple[bool, object, object]:
    begin_visit()
    connection = connect_postgres(get_address("postgres"))
    if IS_CONTROL:
        run_query(connection, "select 1")
    time.sleep(5)
    age = run_query(connection, "select now() - backend_start from pg_stat_activity where pid = pg_backend_pid()")[0][0].total_seconds()
    return age > 4.5, "an age of about 5 s", age


run_check(check_age, ["--cheap", "postgres=1"])
