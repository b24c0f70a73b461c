#!/usr/bin/python3 -B
"""If no slot is free when a close truncates a long output, no later replay matches.

With --control, the whole output is read.
"""
import time

from journallab import SOURCE, Verdict, run_small_scenario
from labharness import IS_CONTROL, Lab, SSHClient


def check_handoff(lab: Lab) -> Verdict:
    lab.run_command("drain", "full-1")
    time.sleep(2)  # The proxies learn of the drain.
    client = SSHClient(lab.get_target("ssh"), SOURCE)
    client.upload_file("/tmp/data", (b"x" * 99 + b"\n") * 9000)
    with client.transport.open_session() as channel:
        channel.exec_command("cat /tmp/data;" * 8)
        channel.makefile("rb").read(None if IS_CONTROL else 1)
    time.sleep(7)  # The hold ends.
    lab.run_command("drain", "full-1", "--undo")
    time.sleep(2)
    output = client.try_command("factor 91")
    return output == "91: 7 13", "'91: 7 13'", repr(output[-50:])


run_small_scenario(check_handoff, "ssh")
