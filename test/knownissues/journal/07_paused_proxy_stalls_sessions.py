#!/usr/bin/python3 -B
"""An idle session of a paused proxy gets no reply, reset or takeover for 10 s.

With --control, the proxy is killed instead.
"""
import time

from journallab import SOURCE, Verdict, run_small_scenario, wait_for_checkpoint
from labharness import IS_CONTROL, Lab, SMTPClient

TIMEOUT_SECONDS = 10


def check_reply(lab: Lab) -> Verdict:
    client = SMTPClient(lab.get_target("smtp"), SOURCE)
    proxy_name = lab.find_session(client.source)["proxy"]
    wait_for_checkpoint(lab, proxy_name)
    lab.apply_fault("kill" if IS_CONTROL else "pause", proxy_name)
    start_time = time.monotonic()
    reply = client.try_command("NOOP", TIMEOUT_SECONDS)
    duration = time.monotonic() - start_time
    if not IS_CONTROL:
        lab.apply_fault("resume", proxy_name)
    return "TimeoutError" not in reply, f"a reply or reset in {TIMEOUT_SECONDS} s", f"{reply} after {duration:.1f} s"


run_small_scenario(check_reply, "smtp")
