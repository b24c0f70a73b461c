#!/usr/bin/python3 -B
"""A session whose slot's MariaDB is stopped gets no reply and no close. A hung slot must fail after 13 s.

With --control, the server is killed instead.
"""
import os
import pathlib
import signal
import subprocess
import time

import pymysql

from journallab import SOURCE, Verdict, apply_long_hold, require_equal, run_small_scenario, wait_for_handoff
from labharness import IS_CONTROL, PASSWORD, Lab, connect_socket

TIMEOUT_SECONDS = 20


def find_servers(host_pid: int) -> list[int]:
    """Returns the MariaDB processes under host_pid that have an established TCP connection."""
    rows = [line.split(None, 2) for line in subprocess.check_output(["ps", "-eo", "pid=,ppid=,comm="], text=True).splitlines()]
    descendants = {str(host_pid)}
    while children := {row[0] for row in rows if row[1] in descendants} - descendants:
        descendants |= children
    return [int(row[0]) for row in rows if row[0] in descendants and row[-1] == "mariadbd"
            and any(" 01 " in pathlib.Path(f"/proc/{row[0]}/net/{table}").read_text() for table in ("tcp", "tcp6"))]


def check_detection(lab: Lab) -> Verdict:
    apply_long_hold(lab)
    client_socket = connect_socket(lab.get_target("mysql"), SOURCE)
    source = client_socket.getsockname()
    connection = pymysql.connect(user="root", password=PASSWORD, read_timeout=TIMEOUT_SECONDS, defer_connect=True)
    connection.connect(client_socket)
    connection.query("SELECT 'escalate_now'")
    wait_for_handoff(lab, source)
    pids = find_servers(lab.get_node("full-host-1")["pid"])
    require_equal(len(pids), 1, "servers with a connection")
    os.kill(pids[0], signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    time.sleep(1)  # Signal delivery is asynchronous.
    try:
        connection.query("SELECT 1")
        result = "a reply"
    except pymysql.Error as error:
        result = str(error)
    return "timed out" not in result, f"a reply or a close in {TIMEOUT_SECONDS} s", result


run_small_scenario(check_detection, "mysql")
