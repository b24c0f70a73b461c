#!/usr/bin/python3 -B
"""Two terminals of a visit run `tty` during a drain. After it, a write on one closes the other.

With --control they run `id`.
"""
import time

import handoff_lab as lab


def run_drain(*flags: str) -> None:
    for name in ("full-1", "full-2"):
        lab.run_cli("drain", name, *flags)
    time.sleep(2)  # The proxies learn of the change.


def check_reader(is_control: bool) -> tuple[bool, str, str]:
    command = "id" if is_control else "tty"
    run_drain()
    transport = lab.open_connection()
    reader = lab.Terminal(transport)
    replies = [reader.run_line(command)]
    writer = lab.Terminal(lab.open_connection(transport.source))
    replies.append(writer.run_line(command))
    run_drain("--undo")
    time.sleep(4)
    writer.run_line("echo value > /tmp/f")
    output = reader.run_line("cat /tmp/f")
    return output == "value\n", repr("value\n"), f"{output!r} after {replies!r}"


lab.run_scenario(check_reader)
