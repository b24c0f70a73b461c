#!/usr/bin/python3 -B
"""While no slot is free, a stored and displayed digest of the time keeps all of the visit's writes from a slot.

With --control, the digest is that of a constant.
"""
import time

from journallab import SOURCE, Verdict, require_equal, run_small_scenario, wait_until
from labharness import IS_CONTROL, Lab, SetupError, SSHClient

COMMANDS = f"echo content > /tmp/f; {'echo 1' if IS_CONTROL else 'date +%s'} | sha256sum > /tmp/g; cat /tmp/g"


def check_write(lab: Lab) -> Verdict:
    target, probe_sources = lab.get_target("ssh"), (f"198.18.2.{number}" for number in range(1, 255))
    lab.run_command("drain", "full-1")
    if not wait_until(lambda: "fork" in SSHClient(target, next(probe_sources)).run_command("factor 91"), 20):
        raise SetupError("full-1 takes sessions 20 s after its drain")
    writer = SSHClient(target, SOURCE)
    output = writer.run_command(COMMANDS)
    require_equal(output.split()[1:], ["-"], "the end of the reply")
    writer.close()
    time.sleep(2)  # The clock advances.
    lab.run_command("drain", "full-1", "--undo")
    try:
        content = SSHClient(target, SOURCE).run_command("cat /tmp/f")
    except Exception as error:
        content = repr(error)
    return content == "content", "content", content


run_small_scenario(check_write, "ssh")
