#!/usr/bin/python3 -B
"""A handoff is verified although a listed directory's access time differs by weeks, so the time changes with no access.

The client only repeats one stat request, and the operator escalates its session in between.
With --control, the escalation precedes both requests.
"""
import paramiko

from journallab import SOURCE, Verdict, run_small_scenario, wait_for_handoff
from labharness import IS_CONTROL, Lab, SSHClient


def escalate_as_operator(lab: Lab, client: SSHClient) -> None:
    lab.run_command("sessions", "escalate", lab.find_session(client.source)["id"])
    wait_for_handoff(lab, client.source)


def check_access_time(lab: Lab) -> Verdict:
    client = SSHClient(lab.get_target("ssh"), SOURCE)
    sftp = paramiko.SFTPClient.from_transport(client.transport)
    if IS_CONTROL:
        escalate_as_operator(lab, client)
    client.run_command("ls /opt")
    first_time = sftp.stat("/opt").st_atime
    if not IS_CONTROL:
        escalate_as_operator(lab, client)
    second_time = sftp.stat("/opt").st_atime
    return first_time == second_time, f"access time {first_time}", second_time


run_small_scenario(check_access_time, "ssh")
