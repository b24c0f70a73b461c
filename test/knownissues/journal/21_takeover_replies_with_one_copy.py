#!/usr/bin/python3 -B
"""After a takeover, the successor replies while the session's earlier input is on one machine.

An idle session's proxy is killed with the capture node of its machine, whose copies no longer count.
With --control, the capture node survives.
"""
import os
import signal

from journallab import SOURCE, Verdict, find_holders, require_equal, run_small_scenario, wait_for_checkpoint
from labharness import IS_CONTROL, Lab, SMTPClient

# A slow node causes a third copy, so one marker would not suffice.
MARKERS = [f"early-marker-{index:02}" for index in range(30)]


def check_copies(lab: Lab) -> Verdict:
    client = SMTPClient(lab.get_target("smtp"), SOURCE)
    for marker in MARKERS:
        client.run_command(f"NOOP {marker}")
    proxy = lab.get_node(lab.find_session(client.source)["proxy"])
    lost_nodes = [] if IS_CONTROL else [node for node in lab.get_status()["nodes"] if (node["role"], node["machine"]) == ("capture", proxy["machine"])]
    lost_names = {node["name"] for node in lost_nodes}
    wait_for_checkpoint(lab, proxy["name"])
    marker = min(MARKERS, key=lambda candidate: len(find_holders(lab, candidate) - lost_names))
    for node in (*lost_nodes, proxy):
        os.kill(node["pid"], signal.SIGKILL)
    require_equal(client.run_command("NOOP", 40)[:3], "250", "the reply after the takeover")
    holders = find_holders(lab, marker) - lost_names
    return len(holders) >= 2, "earlier input on 2 surviving machines at the next reply", sorted(holders)


run_small_scenario(check_copies, "smtp")
