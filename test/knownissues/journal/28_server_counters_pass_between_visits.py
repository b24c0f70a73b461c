#!/usr/bin/python3 -B
"""MariaDB's counters show one visit how many statements another source's session has sent.

The first session's speculative follower is reused. With --control, that session sends other statements.
"""
import time

import pymysql

from journallab import Verdict, apply_long_hold, run_small_scenario
from labharness import IS_CONTROL, PASSWORD, Lab, connect_socket


def connect_mysql(lab: Lab, source_address: str) -> pymysql.Connection:
    connection = pymysql.connect(user="root", password=PASSWORD, read_timeout=60, defer_connect=True)
    connection.connect(connect_socket(lab.get_target("mysql"), source_address))
    return connection


def read_counter(lab: Lab, source_address: str) -> int:
    with connect_mysql(lab, source_address) as connection, connection.cursor() as cursor:
        cursor.execute("SELECT 'escalate_now'")
        cursor.execute("SHOW GLOBAL STATUS LIKE 'Com_show_databases'")
        return int(cursor.fetchone()[1])


def check_counters(lab: Lab) -> Verdict:
    apply_long_hold(lab)
    baseline = read_counter(lab, "198.18.1.1")
    for index in range(1, 7):
        with connect_mysql(lab, f"198.18.2.{index}") as connection:
            for _ in range(100):
                connection.query("SELECT 1" if IS_CONTROL else "SHOW DATABASES")
            time.sleep(0.5)
        time.sleep(0.5)
        if (count := read_counter(lab, f"198.18.3.{index}")) != baseline:
            break
    return count == baseline, f"Com_show_databases = {baseline} in a new visit", count


run_small_scenario(check_counters, "mysql")
