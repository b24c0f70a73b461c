#!/usr/bin/python3 -B
"""A file whose name has a time, and that was created while no slot was free, has another name for the next connection.

With --control, the name is a constant.
"""
import time

from labharness import IS_CONTROL, Lab, SetupError, SSHClient, run_scenario

SOURCE = "198.18.1.1"


def check_name(lab: Lab) -> tuple[bool, str, str]:
    target = lab.get_target("ssh")
    lab.run_command("drain", "full-1")
    if not any("fork" in SSHClient(target, f"198.18.2.{number}").run_command("factor 91") for number in range(1, 100)):
        raise SetupError("full-1 takes sessions after its drain")
    writer = SSHClient(target, SOURCE)
    name = writer.run_command(f"echo kept > backup.{'1700000000' if IS_CONTROL else '$(date +%s)'}; ls")
    writer.close()
    time.sleep(2)
    lab.run_command("drain", "full-1", "--undo")
    listing = SSHClient(target, SOURCE).run_command("ls")
    return listing == name, name, listing


run_scenario(check_name, "--cheap", "ssh=1", "--full", "1", "--agents", "1")
