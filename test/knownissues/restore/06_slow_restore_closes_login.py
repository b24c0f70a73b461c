#!/usr/bin/python3 -B
"""A MariaDB login is closed if the restore of its suspended slot takes 38 s. A file lease stands in for a slow disk.

With --control, the restore takes 5 s.
"""
import fcntl
import os
import pathlib
import select
import signal
import threading

import pymysql
from labharness import IS_CONTROL, PASSWORD, Lab, connect_socket, run_scenario

HOST_NAME, SOURCE = "full-host-1", "198.18.1.1"
DELAY_SECONDS = 5 if IS_CONTROL else 38


def run_query(lab: Lab, query: str) -> str:
    connection = pymysql.connect(user="root", password=PASSWORD, database="scratch", autocommit=True, defer_connect=True, read_timeout=60)
    connection.connect(connect_socket(lab.get_target("mysql"), SOURCE, 60))
    with connection, connection.cursor() as cursor:
        cursor.execute(query)
        return "".join(row[0] for row in cursor.fetchall())


def check_login(lab: Lab) -> tuple[bool, str, str]:
    run_query(lab, "CREATE TABLE state AS SELECT 'value' AS content")
    host_process = os.pidfd_open(lab.get_node(HOST_NAME)["pid"])
    lab.stop_node(HOST_NAME)
    select.select([host_process], [], [])
    [archive_path] = pathlib.Path(lab.directory).glob("data/*/slots/*.slot")
    lab.apply_fault("restart", HOST_NAME)
    lab.run_command("health", "--wait", "50s")
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    archive = archive_path.open("rb")
    fcntl.fcntl(archive, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    threading.Timer(DELAY_SECONDS, archive.close).start()
    try:
        reply = run_query(lab, "SELECT content FROM state")
    except pymysql.OperationalError as error:
        reply = repr(error)
    return reply == "value", "value", reply


run_scenario(check_login, "--cheap", "mysql=1", "--full", "1", "--agents", "1")
