#!/usr/bin/python3 -B
"""A terminal that sets HISTSIZE and ends on an emulator leaves no .bash_history for the visit's next login.

With --control the first connection is handed off before its terminal starts.
"""
import time

import handoff_lab as lab


def check_history(is_control: bool) -> tuple[bool, str, str]:
    transport = lab.open_connection()
    if is_control:
        lab.force_handoff(transport)
    terminal = lab.Terminal(transport)
    terminal.run_line("HISTSIZE=100")
    terminal.run_line("uname -a")
    terminal.run_line("exit")
    time.sleep(0.5)
    transport.close()
    time.sleep(1)
    result = lab.run_command(lab.open_connection(transport.source), "cat .bash_history")
    expected = ("HISTSIZE=100\nuname -a\nexit\n", "", 0)
    return result == expected, repr(expected), repr(result)


lab.run_scenario(check_history)
