#!/usr/bin/python3 -B
"""The birth time of /etc/passwd is the slot's start, weeks after its modification time.

With --control, the file is one that the session creates after the handoff.
"""
from journallab import SOURCE, Verdict, apply_long_hold, escalate_session, run_small_scenario
from labharness import IS_CONTROL, Lab, SSHClient


def check_times(lab: Lab) -> Verdict:
    apply_long_hold(lab)
    client = SSHClient(lab.get_target("ssh"), SOURCE)
    escalate_session(lab, client)
    output = client.run_command("touch /tmp/file; stat -c '%Y %Z %W' " + ("/tmp/file" if IS_CONTROL else "/etc/passwd"))
    modification_time, *other_times = map(int, output.split())
    offsets = [other_time - modification_time for other_time in other_times]
    return max(offsets) <= 2, "ctime and birth time at most 2 s after mtime", f"{offsets} s"


run_small_scenario(check_times, "ssh")
