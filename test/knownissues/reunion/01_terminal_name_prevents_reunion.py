#!/usr/bin/python3 -B
"""Two terminals of a visit run `tty` during a drain. After it, a write on one closes the other.

With --control they run `id`.
"""
import time

import handoff_lab as lab


def check_reader(is_control: bool) -> tuple[bool, str, str]:
    command = "id" if is_control else "tty"
    lab.drain_full_hosts()
    transport = lab.open_connection()
    reader = lab.Terminal(transport)
    replies = [reader.run_line(command)]
    writer = lab.Terminal(lab.open_connection(transport.source))
    replies.append(writer.run_line(command))
    lab.drain_full_hosts("--undo")
    time.sleep(4)
    writer.run_line("echo value > /tmp/f")
    output = reader.run_line("cat /tmp/f")
    return output == "value\n", repr("value\n"), f"{output!r} after {replies!r}"


lab.run_scenario(check_reader)
