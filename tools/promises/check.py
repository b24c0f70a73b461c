#!/usr/bin/python3
"""Checks a record of record.py against the promises. Exits with 1 if one is broken."""
import argparse
import sys

from evidence import Evidence, check_evidence
from history import History, check_history

# A machine that is too slow causes these too.
SPEED_DEPENDENT_VIOLATIONS = {
    "no reply",
    "stall",
    "close without a fault",
    "close under a fault that sessions survive",
    "resource error without a fault",
    "slow recovery",
    "session is listed as open",
}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory")
    parser.add_argument("--any-speed", action="store_true", help="print stalls, closes and slow recoveries, but do not fail for them")
    parser.add_argument("--limit", type=int, default=8, help="examples to print for each kind of violation")
    options = parser.parse_args()
    record = History(options.directory)
    report = check_history(record)
    check_evidence(record, Evidence(options.directory), report)
    print(", ".join(f"{count} {name}" for name, count in report.counts.items()))
    for name, texts in report.violations.items():
        print(f"{name}: {len(texts)}", *texts[: options.limit], sep="\n    ")
    has_failed = bool(report.violations.keys() - (SPEED_DEPENDENT_VIOLATIONS if options.any_speed else set()))
    print("FAIL" if has_failed else "PASS")
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())
