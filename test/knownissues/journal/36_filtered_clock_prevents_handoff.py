#!/usr/bin/python3 -B
"""The emulator answers `date +%s | grep NN$`, which a later replay cannot reproduce, so the session is never handed off.

With --control, the clock is not filtered.
"""
import time

from journallab import NO_SPECULATION, SOURCE, Verdict, apply_long_hold, run_small_scenario
from labharness import IS_CONTROL, Lab, SSHClient


def check_handoff(lab: Lab) -> Verdict:
    apply_long_hold(lab)
    client = SSHClient(lab.get_target("ssh"), SOURCE)
    # Like `grep 17$`, the pattern does not match now, but does at the replay.
    pattern = "|".join(str(int(time.time()) + offset)[-5:] for offset in range(5, 30))
    client.run_command("date +%s" if IS_CONTROL else f"date +%s | grep -E '({pattern})$'")
    time.sleep(5)
    client.run_command("echo escalate_now", 40)
    output = client.run_command("perl -e 'print 42'", 40)
    return output == "42", "'42'", repr(output)


run_small_scenario(check_handoff, "ssh", *NO_SPECULATION)
