#!/usr/bin/python3 -B
"""After `systemctl stop cron`, the unit is inactive but its process is listed. With --control, cron is not stopped."""
from journallab import SOURCE, Verdict, apply_long_hold, escalate_session, require_equal, run_small_scenario, wait_until
from labharness import IS_CONTROL, Lab, SSHClient


def check_cron(lab: Lab) -> Verdict:
    apply_long_hold(lab)
    client = SSHClient(lab.get_target("ssh"), SOURCE)
    escalate_session(lab, client)
    if not IS_CONTROL:
        require_equal(client.run_command("systemctl stop cron; echo $?"), "0", "systemctl stop")
    state = client.run_command("systemctl is-active cron")
    is_consistent = wait_until(lambda: bool(client.run_command("pgrep -x cron")) == (state == "active"), 2)
    return is_consistent, "a process only while cron is active", f"cron is {state}, and pgrep prints {client.run_command('pgrep -ax cron')!r}"


run_small_scenario(check_cron, "ssh")
