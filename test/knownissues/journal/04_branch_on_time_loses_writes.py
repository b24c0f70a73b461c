#!/usr/bin/python3 -B
"""While no slot is free, a stored and displayed result of a test of the time keeps all of the visit's writes from a slot.

With --control, the test has the same result in the replay.
"""
import time

from journallab import SOURCE, Verdict, require_equal, run_small_scenario, wait_until
from labharness import IS_CONTROL, Lab, SetupError, SSHClient

COMMANDS = "echo content > /tmp/f; case $(date +%s) in {}) echo early;; *) echo late;; esac > /tmp/g; cat /tmp/g"
VALID_SECONDS = 8


def check_write(lab: Lab) -> Verdict:
    target, probe_sources = lab.get_target("ssh"), (f"198.18.2.{number}" for number in range(1, 255))
    lab.run_command("drain", "full-1")
    if not wait_until(lambda: "fork" in SSHClient(target, next(probe_sources)).run_command("factor 91"), 20):
        raise SetupError("full-1 takes sessions 20 s after its drain")
    writer = SSHClient(target, SOURCE)
    start_time = int(writer.run_command("date +%s"))
    pattern = "1*" if IS_CONTROL else "|".join(str(start_time + offset) for offset in range(VALID_SECONDS))
    require_equal(writer.run_command(COMMANDS.format(pattern)), "early", "the reply")
    writer.close()
    time.sleep(VALID_SECONDS + 1)  # The clock advances.
    lab.run_command("drain", "full-1", "--undo")
    try:
        content = SSHClient(target, SOURCE).run_command("cat /tmp/f")
    except Exception as error:
        content = repr(error)
    return content == "content", "content", content


run_small_scenario(check_write, "ssh")
