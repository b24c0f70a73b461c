#!/usr/bin/python3 -B
"""During a drain, a here-document is typed ahead on a dumb terminal. The next login hangs.

With --control no sleep precedes it.
"""
import handoff_lab as lab
from drained_terminal import check_next_login

lab.run_scenario(lambda is_control: check_next_login("dumb", ["true\r" if is_control else "sleep 1\r", "cat >> f <<E\rone\rtwo\rE\r"]))
