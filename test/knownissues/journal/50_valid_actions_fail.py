#!/usr/bin/python3 -B
"""An added SSH key with an option is refused, and `systemctl stop cron` succeeds but leaves cron's process.

The bug shows if either happens. With --control, the key has no option and cron is not stopped.
"""
import paramiko

from journallab import SOURCE, Verdict, apply_long_hold, escalate_session, require_equal, run_small_scenario, wait_until
from labharness import IS_CONTROL, Lab, SSHClient, connect_socket


def check_actions(lab: Lab) -> Verdict:
    apply_long_hold(lab)
    client = SSHClient(lab.get_target("ssh"), SOURCE)
    escalate_session(lab, client)
    key, failures = paramiko.ECDSAKey.generate(), []
    line = f"{'' if IS_CONTROL else 'no-X11-forwarding '}{key.get_name()} {key.get_base64()}"
    require_equal(client.run_command(f"umask 077; mkdir -p ~/.ssh && echo '{line}' >> ~/.ssh/authorized_keys"), "", "adding the key")
    transport = paramiko.Transport(connect_socket(lab.get_target("ssh"), SOURCE))
    try:
        transport.connect(username="root", pkey=key)
    except paramiko.AuthenticationException:
        failures.append("the key is refused")
    if not IS_CONTROL:
        require_equal(client.run_command("systemctl stop cron; echo $?"), "0", "systemctl stop")
    state = client.run_command("systemctl is-active cron")
    if not wait_until(lambda: bool(client.run_command("pgrep -x cron")) == (state == "active"), 2):
        failures.append(f"cron is {state}, and pgrep prints {client.run_command('pgrep -ax cron')!r}")
    return not failures, "no failures", failures


run_small_scenario(check_actions, "ssh")
