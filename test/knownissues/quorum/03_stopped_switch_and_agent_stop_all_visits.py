#!/usr/bin/python3 -B
"""With two switches and two agents, the loss of switch-1 and one agent stops every SSH session.

--control stops switch-2 instead of switch-1.
"""

import time

from labharness import IS_CONTROL, Lab, SSHClient, map_concurrently, run_scenario


def check_sessions(lab: Lab) -> tuple[bool, str, object]:
    lab.route_through_switch(1 if IS_CONTROL else 2)
    clients = [SSHClient(lab.get_target("ssh"), f"198.18.1.{index + 1}") for index in range(6)]
    map_concurrently(lambda client: client.run_command("id"), clients)
    lab.stop_node("switch-2" if IS_CONTROL else "switch-1")
    lab.apply_fault("kill", "agent-1")
    time.sleep(3)
    results = map_concurrently(lambda client: client.try_command("echo ok", 10), clients)
    return set(results) == {"ok"}, "all sessions answer", {result: results.count(result) for result in set(results)}


run_scenario(check_sessions, "--switches", "2", "--cheap", "ssh=4")
