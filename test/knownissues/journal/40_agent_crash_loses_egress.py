#!/usr/bin/python3 -B
"""An agent's crash loses the egress event of a request that the sinkhole has answered.

The agent cannot reach the capture nodes during the request, and is then killed and restarted.
With --control, it has the same partition but is not killed.
"""
import time

from journallab import SOURCE, Verdict, apply_long_hold, block_packets, escalate_session, require_equal, restore_packets, run_small_scenario, wait_until
from labharness import IS_CONTROL, Lab, SSHClient

COMMAND = "curl -s -o /dev/null -w '%{http_code}' http://download.example.test/"


def check_event(lab: Lab) -> Verdict:
    def has_event(marker: str) -> bool:
        return marker in lab.run_command("egress")

    apply_long_hold(lab)
    client = SSHClient(lab.get_target("ssh"), SOURCE)
    escalate_session(lab, client)
    addresses = ", ".join(node["address"] for node in lab.get_status()["nodes"] if node["role"] == "capture")
    block_packets(lab, "agent-1", "output", f"ip daddr {{ {addresses} }} ip protocol tcp reject with tcp reset")
    is_answered = client.try_command(COMMAND + "first-marker") == "200"
    time.sleep(2)  # The host sends the event to the agent.
    if IS_CONTROL:
        restore_packets(lab, "agent-1")
        is_logged = wait_until(lambda: has_event("first-marker"), 30)
        return is_logged, "an event", f"logged: {is_logged}"
    lab.apply_fault("kill", "agent-1")
    restore_packets(lab, "agent-1")
    lab.apply_fault("restart", "agent-1")
    # An event of the restarted agent shows that it writes to the log again.
    later_client = SSHClient(lab.get_target("ssh"), "198.18.1.2")
    escalate_session(lab, later_client)
    require_equal(wait_until(lambda: later_client.run_command(COMMAND + "second-marker") and has_event("second-marker"), 60), True, "an event after the restart")
    is_logged = wait_until(lambda: has_event("first-marker"), 3)
    return is_logged or not is_answered, "an event for an answered request", f"answered: {is_answered}, logged: {is_logged}"


run_small_scenario(check_event, "ssh")
