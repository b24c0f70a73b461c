#!/usr/bin/python3 -B
"""Runs the script of each known issue, and expects it to show its bug.

Run it as root from the root of a built checkout. AREA/NN_name.py is the issue AREA-N. Each script
starts its own lab, and exits with 1 if its bug shows, 0 if not, and otherwise could not judge.
With --control, a script omits its trigger.
"""

import argparse
import concurrent.futures
import os
import pathlib
import re
import subprocess
import sys

BUG_STATUS = 1
# These labs run beside those of `make test`, outside its semaphore.
CORES_PER_LAB = 10


def find_scripts() -> dict[str, pathlib.Path]:
    paths = sorted(pathlib.Path(__file__).resolve().parent.glob("*/[0-9][0-9]_*.py"))
    return {f"{path.parent.name}-{int(path.name[:2])}": path for path in paths}


def check_script(issue_id: str, path: pathlib.Path) -> bool:
    """Prints the result, and returns whether the bug has shown."""
    result = subprocess.run([path], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, errors="replace")
    last_line = result.stdout.strip().rpartition("\n")[2]
    # An uncaught exception has the same status, but prints no verdict.
    if result.returncode == BUG_STATUS and "expected" in last_line.lower():
        print(f"expected failure: {issue_id}: {last_line[:200]}", flush=True)
        return True
    problem = "no longer shows its bug; remove it and its README entry" if result.returncode == 0 else "could not judge"
    print(f"FAIL {issue_id} {problem}:\n{result.stdout}", flush=True)
    return False


def main() -> int:
    scripts = find_scripts()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("issue_ids", nargs="*", metavar="ID", help="default: all")
    issue_ids: list[str] = parser.parse_args().issue_ids or list(scripts)
    listed_ids = set(re.findall(r"`([a-z]+-\d+)`", pathlib.Path("README.md").read_text()))
    for issue_id in issue_ids:
        if issue_id not in scripts or issue_id not in listed_ids:
            parser.error(f"{issue_id} needs both a script and an entry in README.md")
    if os.geteuid() != 0:
        parser.error("the scripts need root")
    with concurrent.futures.ThreadPoolExecutor(max(len(os.sched_getaffinity(0)) // CORES_PER_LAB, 1)) as executor:
        results = list(executor.map(lambda issue_id: check_script(issue_id, scripts[issue_id]), issue_ids))
    print(f"{sum(results)} of {len(results)} known issues show")
    return 0 if results and all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
