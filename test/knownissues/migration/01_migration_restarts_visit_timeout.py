#!/usr/bin/python3 -B
"""A command that waits for another connection's writes exceeds the 50 s limit, since a migration restarts its timeout.

--control omits the drain of the proxy.
"""
import threading
import time

import handoff_lab as lab


def measure_wait(is_control: bool) -> tuple[bool, str, str]:
    lab.drain_full_hosts()
    lab.run_cli("drain", "proxy-2")
    time.sleep(1)
    reader = lab.open_connection()
    lab.run_command(reader, "echo first")
    writer = lab.open_connection(reader.source)
    if lab.run_command(writer, "echo kept > f; cat f")[0] != "kept\n":
        raise lab.SetupError("the write failed")
    lab.run_cli("drain", "proxy-2", "--undo")
    start_time = time.time()
    timer = threading.Timer(30, lab.run_cli, ("drain", "proxy-1"))
    if not is_control:
        timer.start()
    try:
        channel = reader.open_session(timeout=120)
        channel.exec_command("cat f")
        result = repr(lab.read_result(channel, 120))
    except (lab.paramiko.SSHException, EOFError, OSError) as error:
        result = repr(error)
    seconds = time.time() - start_time
    return seconds < 60, "a reply or a close within 50 s", f"{result} after {seconds:.0f} s"


lab.run_scenario(measure_wait)
