#!/usr/bin/python3 -B
"""After a takeover, a cheap session that has uploaded 2 MiB cannot be handed off.

With --control, it has uploaded 64 KiB.
"""
from journallab import SOURCE, Verdict, require_equal, run_small_scenario, wait_for_checkpoint
from labharness import IS_CONTROL, Lab, SSHClient


def check_handoff(lab: Lab) -> Verdict:
    client = SSHClient(lab.get_target("ssh"), SOURCE)
    size = 64 << 10 if IS_CONTROL else 2 << 20
    client.upload_file("/tmp/upload", bytes(size))
    proxy_name = lab.find_session(client.source)["proxy"]
    wait_for_checkpoint(lab, proxy_name)
    lab.apply_fault("kill", proxy_name)
    require_equal(client.run_command("echo alive"), "alive", "the reply after the takeover")
    output = client.try_command("""perl -e 'print -s "/tmp/upload"'""", 40)
    return output == str(size), size, repr(output)


run_small_scenario(check_handoff, "ssh")
