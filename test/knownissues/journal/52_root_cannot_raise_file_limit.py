#!/usr/bin/python3 -B
"""Root cannot run `ulimit -n 65535`, which succeeds on Debian 12 (hard limit 1,048,576).

With --control, the requested limit is 2,048.
"""
from journallab import SOURCE, Verdict, apply_long_hold, escalate_session, run_small_scenario
from labharness import IS_CONTROL, Lab, SSHClient


def check_limit(lab: Lab) -> Verdict:
    apply_long_hold(lab)
    client = SSHClient(lab.get_target("ssh"), SOURCE)
    escalate_session(lab, client)
    limit = "2048" if IS_CONTROL else "65535"
    output = client.run_command(f"ulimit -n {limit} && ulimit -n")
    return output == limit, limit, repr(output)


run_small_scenario(check_limit, "ssh")
