#!/usr/bin/python3 -B
"""On an external machine, a script that is uploaded after the handoff misses a directory that mktemp named before it.

With --control, mktemp runs after the handoff.
"""
from journallab import SOURCE, Verdict, apply_long_hold, escalate_session, require_equal, run_external_scenario
from labharness import IS_CONTROL, Lab, SSHClient


def check_script(lab: Lab) -> Verdict:
    apply_long_hold(lab)
    client = SSHClient(lab.get_target("ssh"), SOURCE)
    if IS_CONTROL:
        escalate_session(lab, client)
    directory = client.run_command("mktemp -d")
    escalate_session(lab, client)
    command = f"cd {directory} && echo exists"
    require_equal(client.run_command(command), "exists", command)
    client.upload_file("/tmp/script.sh", command.encode() + b"\n")
    output = client.run_command("bash /tmp/script.sh")
    return output == "exists", "'exists'", repr(output)


run_external_scenario(check_script)
