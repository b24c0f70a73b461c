#!/usr/bin/python3 -B
"""A Modbus or S7comm connection that has sent nothing blocks `drain --wait` without a bound, and is not taken over.

After `drain --wait` has returned or 20 s have passed, the proxy is killed.
--control sends one request on each connection first.
"""

import subprocess
import time

from labharness import IS_CONTROL, Lab, connect_socket, run_scenario
from record_clients import CLIENT_TYPES, try_step


def run_test(lab: Lab) -> tuple[bool, str, str]:
    lab.run_command("drain", "proxy-2")
    clients = [CLIENT_TYPES[protocol](protocol, lab.get_target(protocol), "198.18.1.1") for protocol in ("modbus", "s7comm")]
    for client in clients:
        client.socket = connect_socket(client.target, client.source, 10)
        if IS_CONTROL:
            client.start_session()
    lab.run_command("drain", "proxy-2", "--undo")
    results = {"drain --wait": "ok"}
    try:
        lab.run_command("drain", "proxy-1", "--wait", timeout=20)
    except subprocess.TimeoutExpired:
        results["drain --wait"] = "still waiting after 20 s"
    lab.apply_fault("kill", "proxy-1")
    time.sleep(2)
    results |= {client.protocol: try_step(client.verify_state if IS_CONTROL else client.start_session) for client in clients}
    return set(results.values()) == {"ok"}, "the drain ends, and both connections answer", str(results)


run_scenario(run_test)
