#!/usr/bin/python3 -B
"""After a handoff, a file's change and birth times are those of the replay, not of the write.

The only full machine is paused for 5 s, which delays the replay. With --control, the handoff precedes the write.
"""
import time

from journallab import SOURCE, Verdict, apply_long_hold, escalate_session, run_small_scenario
from labharness import IS_CONTROL, Lab, SSHClient


def check_times(lab: Lab) -> Verdict:
    apply_long_hold(lab)
    client = SSHClient(lab.get_target("ssh"), SOURCE)
    if IS_CONTROL:
        escalate_session(lab, client)
    else:
        lab.apply_fault("pause", "full-host-1")
    client.run_command("echo contents > /tmp/file")
    write_time = int(client.run_command("date +%s"))
    time.sleep(5)
    if not IS_CONTROL:
        lab.apply_fault("resume", "full-host-1")
    escalate_session(lab, client)
    offsets = [int(field) - write_time for field in client.run_command("stat -c '%Y %Z %W' /tmp/file").split()]
    return max(offsets) <= 2, "mtime, ctime and birth time at most 2 s after the write", f"{offsets} s"


run_small_scenario(check_times, "ssh")
