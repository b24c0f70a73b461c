#!/usr/bin/python3 -B
"""A channel whose client stops reading is truncated and ends with KILL, if another channel has a running command.

With --control, there is no other channel.
"""
from journallab import SOURCE, Verdict, apply_long_hold, escalate_session, run_small_scenario, wait_until
from labharness import IS_CONTROL, Lab, SSHClient

OUTPUT_SIZE = 24 << 20
STALL_SECONDS = 15


def check_output(lab: Lab) -> Verdict:
    apply_long_hold(lab)
    client = SSHClient(lab.get_target("ssh"), SOURCE)
    escalate_session(lab, client)
    if not IS_CONTROL:
        other_channel = client.transport.open_session()
        other_channel.exec_command("sleep 120")
    channel = client.transport.open_session()
    channel.settimeout(60)
    channel.exec_command(f"head -c {OUTPUT_SIZE} /dev/zero")
    wait_until(channel.recv_ready, 30)
    wait_until(lambda: channel.closed, STALL_SECONDS)
    size, status = len(channel.makefile("rb").read()), channel.recv_exit_status()
    return (size, status) == (OUTPUT_SIZE, 0), f"{OUTPUT_SIZE} bytes and status 0", f"{size} bytes and status {status}"


run_small_scenario(check_output, "ssh")
