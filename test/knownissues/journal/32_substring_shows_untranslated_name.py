#!/usr/bin/python3 -B
"""On an external machine, a substring of a variable comes from another mktemp name than the whole variable.

The escalation of mktemp is turned off, which has the same effect as a lack of machines.

With --control, mktemp runs after the handoff.
"""
import pathlib

from journallab import RULES, SOURCE, Verdict, escalate_session, require_equal, run_external_scenario
from labharness import IS_CONTROL, Lab, SSHClient


def check_substring(lab: Lab) -> Verdict:
    rules_path = pathlib.Path(lab.directory, "no-escalation.yaml")
    rules_path.write_text(RULES.replace("unsupported: true", "unsupported: false"))
    lab.run_command("rules", "apply", str(rules_path))
    client = SSHClient(lab.get_target("ssh"), SOURCE)
    if IS_CONTROL:
        escalate_session(lab, client)
    path = client.run_command("mktemp")
    escalate_session(lab, client)
    value, suffix = client.run_command(f"name={path}; echo $name ${{name: -6}}").split()
    require_equal(value, path, "the variable")
    return suffix == path[-6:], f"{path} ends in {path[-6:]}", suffix


run_external_scenario(check_substring)
