#!/usr/bin/python3 -B
"""P72, P74: while a switch that never carried a flow is down, the loss of a proxy's machine resets all its idle sessions.

--control leaves switch-2 connected.
"""

import time

from labharness import IS_CONTROL, Lab, map_concurrently, run_scenario
from partitions import connect_clients


def run_test(lab: Lab) -> tuple[bool, str, str]:
    lab.route_through_switch(1)
    clients = connect_clients(lab, 30)
    if not IS_CONTROL:
        lab.apply_fault("partition", "switch-2")
    time.sleep(2)
    lab.apply_fault("partition", "proxy-1")
    start_time = time.monotonic()

    def measure_reset_delay(client) -> float:
        client.socket.settimeout(14)
        try:
            client.socket.recv(1)
        except TimeoutError:
            return 0
        except OSError:
            pass
        return time.monotonic() - start_time

    delays = map_concurrently(measure_reset_delay, clients)
    map_concurrently(lambda client: client.send_next(), clients)
    failed_count = sum(bool(client.failure) for client in clients)
    return failed_count == 0, "all 30 idle sessions continue", f"{failed_count} failed; the last reset came after {max(delays):.1f} s"


run_scenario(run_test, "--switches", "2", "--cheap", "smtp=2")
