#!/usr/bin/python3
"""Runs a command, and stops each of its nodes for 30 ms of every 100 on average, as a busy hypervisor does.

Usage: run_with_pauses.py COMMAND...

The pauses of different nodes are independent, so a request can wait at each node that it passes.
"""
import contextlib
import os
import random
import signal
import subprocess
import sys
import time

PAUSE_SECONDS, RUN_SECONDS = 0.03, 0.07


def list_nodes(root_pid: int) -> list[int]:
    """Returns the descendants of root_pid that run decoysplice."""
    rows = [line.split(None, 2) for line in subprocess.check_output(["ps", "-e", "-o", "pid=,ppid=,comm="], text=True).splitlines()]
    parents = {int(row[0]): int(row[1]) for row in rows}

    def is_descendant(pid: int) -> bool:
        return pid == root_pid or pid in parents and is_descendant(parents[pid])

    return [int(row[0]) for row in rows if row[2:] == ["decoysplice"] and is_descendant(int(row[0]))]


def pause_nodes(pids: list[int], duration: float) -> None:
    """Returns after about duration seconds, with every process running."""
    end_time = time.monotonic() + duration
    events = [(time.monotonic() + random.uniform(0, PAUSE_SECONDS + RUN_SECONDS), pid, signal.SIGSTOP) for pid in pids]
    while events:
        events.sort()
        due_time, pid, signal_number = events.pop(0)
        time.sleep(max(due_time - time.monotonic(), 0))
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)
            if signal_number == signal.SIGSTOP:
                events.append((due_time + PAUSE_SECONDS, pid, signal.SIGCONT))
            elif due_time < end_time:
                events.append((due_time + RUN_SECONDS * random.uniform(0.5, 1.5), pid, signal.SIGSTOP))


def main() -> int:
    with subprocess.Popen(sys.argv[1:]) as command:
        while command.poll() is None:
            pause_nodes(list_nodes(command.pid), 5)
    return command.returncode


if __name__ == "__main__":
    sys.exit(main())
