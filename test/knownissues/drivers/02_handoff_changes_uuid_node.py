#!/usr/bin/python3 -B
"""No fault: the clock sequence and node of MariaDB's uuid(), which a running server keeps, change at the handoff.

With --control the handoff precedes both calls.
"""
from labkit import IS_CONTROL, begin_visit, connect_mysql, get_address, run_check, run_query

HANDOFF_STATEMENT = "select 1 + 1"


def check_suffixes() -> tuple[bool, object, object]:
    begin_visit()
    connection = connect_mysql(get_address("mysql"))
    if IS_CONTROL:
        run_query(connection, HANDOFF_STATEMENT)
    suffix_before = run_query(connection, "select uuid()")[0][0][19:]
    run_query(connection, HANDOFF_STATEMENT)
    suffix_after = run_query(connection, "select uuid()")[0][0][19:]
    return suffix_before == suffix_after, suffix_before, suffix_after


run_check(check_suffixes, ["--cheap", "mysql=1"])
