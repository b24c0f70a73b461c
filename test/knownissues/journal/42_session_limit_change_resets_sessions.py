#!/usr/bin/python3 -B
"""`config apply` with a higher session_limit for a full machine ends its sessions.

With --control, the changed key is a proxy's weight.
"""
import pathlib
import time

from journallab import SOURCE, Verdict, apply_long_hold, escalate_session, require_equal, run_small_scenario
from labharness import IS_CONTROL, Lab, SSHClient


def check_session(lab: Lab) -> Verdict:
    apply_long_hold(lab)
    client = SSHClient(lab.get_target("ssh"), SOURCE)
    escalate_session(lab, client)
    contents = client.run_command("head -c 9 /dev/urandom | base64 | tee /tmp/file")
    line, addition = ("- name: proxy-1\n", "  weight: 2\n") if IS_CONTROL else ("    - name: full-1\n", "      session_limit: 101\n")
    path = pathlib.Path(lab.directory, "decoysplice.yaml")
    require_equal(path.read_text().count(line), 1, f"occurrences of {line!r}")
    path.write_text(path.read_text().replace(line, line + addition))
    print(lab.run_command("config", "apply"))
    time.sleep(2)
    output = client.try_command("cat /tmp/file")
    return output == contents, contents, output


run_small_scenario(check_session, "ssh")
