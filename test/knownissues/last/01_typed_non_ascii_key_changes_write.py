#!/usr/bin/python3 -B
"""During a drain, an input starts with a non-ASCII key. The next login reads another file.

With --control the input is ASCII.
"""
import handoff_lab as lab
from drained_terminal import check_next_login

lab.run_scenario(lambda is_control: check_next_login("xterm", ["echo 'a\r", "ete\r" if is_control else "été\r", "' >> f\r"]))
