#!/usr/bin/python3 -B
"""When 500 established sessions become busy, another source's `echo` stalls for seconds.

The cheap host has one core, in place of the row's 4,000 clients. With --control, the sessions stay idle.
"""
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import paramiko

from journallab import NO_SPECULATION, SOURCE, Verdict, run_small_scenario
from labharness import IS_CONTROL, Lab, SSHClient

SESSION_COUNT, COMMAND_COUNT, DELAY_LIMIT_SECONDS = 500, 200, 2


def check_delay(lab: Lab) -> Verdict:
    def open_shell(index: int) -> paramiko.Channel:
        channel = SSHClient(lab.get_target("ssh"), f"198.18.{index // 250 + 2}.{index % 250 + 1}").transport.open_session()
        channel.invoke_shell()
        return channel

    client = SSHClient(lab.get_target("ssh"), SOURCE)
    with ThreadPoolExecutor(8) as executor:  # This is below max_startups.
        channels = list(executor.map(open_shell, range(SESSION_COUNT)))
    subprocess.run(["taskset", "-apc", str(max(os.sched_getaffinity(0))), str(lab.get_node("cheap-host-1")["pid"])], check=True, capture_output=True)
    for channel in [] if IS_CONTROL else channels:
        channel.sendall(b"ls -l /etc\n" * COMMAND_COUNT)
    for _ in range(5):
        time.sleep(1)
        start_time = time.monotonic()
        output = client.try_command("echo ok", 8)
        delay = time.monotonic() - start_time
        if not (is_correct := output == "ok" and delay < DELAY_LIMIT_SECONDS):
            break
    return is_correct, f"ok in {DELAY_LIMIT_SECONDS} s", f"{output} after {delay:.1f} s"


run_small_scenario(check_delay, "ssh", *NO_SPECULATION)
