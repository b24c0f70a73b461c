#!/usr/bin/python3 -B
"""An idle session is not taken over while a second capture machine is paused, although two others accept writes.

The session's proxy is killed with the capture node of its machine. With --control, no node is paused.
"""
from journallab import SOURCE, Verdict, require_equal, run_small_scenario, wait_for_checkpoint
from labharness import IS_CONTROL, Lab, SMTPClient


def check_takeover(lab: Lab) -> Verdict:
    client = SMTPClient(lab.get_target("smtp"), SOURCE)
    proxy_name = lab.find_session(client.source)["proxy"]
    if not IS_CONTROL:
        lab.apply_fault("pause", "capture-4")
    client.run_command("NOOP")
    wait_for_checkpoint(lab, proxy_name)
    lab.apply_fault("kill", proxy_name.replace("proxy", "capture"))
    lab.apply_fault("kill", proxy_name)
    reply = client.try_command("NOOP", 30)
    require_equal(SMTPClient(lab.get_target("smtp"), "198.18.1.2").run_command("NOOP")[:3], "250", "a new session's reply")
    return reply.startswith("250"), "250", reply


run_small_scenario(check_takeover, "smtp", "--captures", "4")
