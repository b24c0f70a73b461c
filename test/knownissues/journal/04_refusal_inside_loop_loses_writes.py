#!/usr/bin/python3 -B
"""While no slot is free, a refusal inside a loop that has written keeps all of the visit's writes from a slot.

With --control, the same commands run without the loop.
"""
from journallab import SOURCE, Verdict, require_equal, run_small_scenario, wait_until
from labharness import IS_CONTROL, Lab, SetupError, SSHClient

COMMANDS = "echo content > /tmp/f; echo written; sleep 0.05; factor 91"


def check_write(lab: Lab) -> Verdict:
    target, probe_sources = lab.get_target("ssh"), (f"198.18.2.{number}" for number in range(1, 255))
    lab.run_command("drain", "full-1")
    if not wait_until(lambda: "fork" in SSHClient(target, next(probe_sources)).run_command("factor 91"), 20):
        raise SetupError("full-1 takes sessions 20 s after its drain")
    writer = SSHClient(target, SOURCE)
    output = writer.run_command(COMMANDS if IS_CONTROL else f"for i in 1; do {COMMANDS}; done")
    require_equal(output.split()[:3], ["written", "bash:", "fork:"], "the start of the reply")
    writer.close()
    lab.run_command("drain", "full-1", "--undo")
    try:
        content = SSHClient(target, SOURCE).run_command("cat /tmp/f")
    except Exception as error:
        content = repr(error)
    return content == "content", "content", content


run_small_scenario(check_write, "ssh")
