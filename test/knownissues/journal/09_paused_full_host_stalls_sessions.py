#!/usr/bin/python3 -B
"""A session on a paused full host gets no reply, close or failover for 10 s, although it could be replayed.

With --control, the host is killed instead.
"""
from journallab import SOURCE, Verdict, apply_long_hold, escalate_session
from labharness import IS_CONTROL, Lab, SSHClient, run_scenario

TIMEOUT_SECONDS = 10


def check_reply(lab: Lab) -> Verdict:
    apply_long_hold(lab)
    client = SSHClient(lab.get_target("ssh"), SOURCE)
    escalate_session(lab, client)
    host_name = lab.find_decoy_host(lab.find_session(client.source)["decoy"])["name"]
    lab.apply_fault("kill" if IS_CONTROL else "pause", host_name)
    reply = client.try_command("echo alive", TIMEOUT_SECONDS)
    if not IS_CONTROL:
        lab.apply_fault("resume", host_name)
    return reply == "alive", f"a reply in {TIMEOUT_SECONDS} s", reply


run_scenario(check_reply, "--cheap", "ssh=1", "--full", "2", "--agents", "1")
