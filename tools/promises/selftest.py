#!/usr/bin/python3
"""Injects errors into a record of record.py, and verifies that the checks report each. Exits with 1 if they miss one."""
import copy
import sys
from typing import Callable

from evidence import Evidence, check_evidence
from history import Entry, History, Report, check_history

SOURCE, POWER_LOSS_TIME = "198.19.0.1", 100


def create_operation(start_time: float, operation: str, **fields: object) -> Entry:
    defaults = {"source": SOURCE, "address": "192.0.2.1", "port": 1, "kind": "exec", "state": "file", "connection": 1, "is_final": False}
    return {
        **defaults,
        "operation": operation,
        "value": None,
        "start": start_time,
        "end": start_time + 0.1,
        "outcome": "ok",
        "result": None,
        **fields,
    }


def create_valid_operations() -> list[Entry]:
    writes = [create_operation(value, "append", value=value) for value in (1, 2, 3)]
    return writes + [create_operation(4, "identity", result="web"), create_operation(5, "read", result=[1, 2, 3]), create_operation(6, "close")]


def create_refusals(start_time: float) -> list[Entry]:
    return [create_operation(start_time + index, "connect", connection=2 + index, outcome="closed", is_final=True) for index in range(2)]


LATE_READ = create_operation(POWER_LOSS_TIME - 1, "read", connection=5, result=[1, 2, 3])
# The operations that follow the valid ones, by the only violation that they must cause.
HISTORY_ERRORS: dict[str, list[Entry]] = {
    "lost value": [create_operation(7, "read", result=[1, 2])],
    "repeated value": [create_operation(7, "read", result=[1, 2, 3, 3])],
    "foreign value": [create_operation(7, "rollback", value=4), create_operation(8, "read", result=[1, 2, 3, 4])],
    "reordered value": [
        create_operation(7, "append", value=4),
        create_operation(8, "append", value=5),
        create_operation(9, "read", result=[1, 2, 3, 5, 4]),
    ],
    "wrong reply": [create_operation(7, "session", outcome="wrong")],
    "changed identity": [create_operation(7, "identity", result="other")],
    "departed visit lost": create_refusals(POWER_LOSS_TIME + 10),
    "busy visit lost": [LATE_READ, *create_refusals(POWER_LOSS_TIME + 10)],
    "visit lost without the loss of its full host": [{**LATE_READ, "start": 200, "end": 201}, *create_refusals(210)],
    "close without a fault": [create_operation(7, "session", outcome="closed")],
    "no reply": [create_operation(7, "session", outcome="timeout")],
    "stall": [create_operation(7, "session", end=27)],
}


def list_history_violations(record: History, operations: list[Entry]) -> list[str]:
    record = copy.copy(record)
    record.operations, record.probes, record.start_time = create_valid_operations() + operations, [], 0
    record.faults = [
        {"action": "power-loss", "nodes": ["full-host-1"], "start": POWER_LOSS_TIME, "loss_time": POWER_LOSS_TIME, "end": POWER_LOSS_TIME + 1}
    ]
    return list(check_history(record).violations)


def list_evidence_errors(record: History, evidence: Evidence) -> dict[str, Callable[[], object]]:
    """Returns a function that injects each violation. They apply in order."""
    sources = [source for source, flow in evidence.flows.items() if flow.acknowledgements and not flow.has_reused_port]
    entries = [next(entry for entry in evidence.sessions[source][1] if entry.type == 1) for source in sources[:3]]
    flow, summary = evidence.flows[sources[3]], next(summary for summary in evidence.listed if summary["source"] == sources[0])
    reply_source, reply = next((source, entry) for source in sources for entry in evidence.sessions[source][1] if entry.type == 3)
    write = next(entry for entry in record.operations if (entry["operation"], entry["outcome"], entry["state"]) == ("append", "ok", "file"))
    event = {"eventid": "cowrie.command.input", "session": "", "timestamp": "", "src_ip": write["source"], "input": f"echo {write['value']} >>"}
    return {
        "acknowledged bytes are not in the log": lambda: setattr(entries[0], "payload", bytes(byte ^ 1 for byte in entries[0].payload)),
        "ACK before the second sync": lambda: setattr(entries[1], "sync_times", dict.fromkeys(entries[1].sync_times, 1 << 62)),
        "fewer than two copies": lambda: setattr(entries[2], "holders", {holder for holder in entries[2].holders if holder[1] == "capture-1"}),
        "SACK before the second sync": lambda: flow.sacks.append((0, 1, 0)),
        "reply before its second sync": lambda: evidence.flows[reply_source].outputs.append((reply.payload, 0)),
        "session is not listed once": lambda: evidence.listed.append(summary),
        "session is listed as open": lambda: evidence.listed.append({**summary, "id": "other", "end_time": None}),
        "write is not exported once": lambda: evidence.events.append(event),
    }


def count_evidence_violations(record: History, evidence: Evidence, name: str) -> int:
    check_evidence(record, evidence, report := Report())
    return len(report.violations[name])


def main(directory: str) -> int:
    record, evidence = History(directory), Evidence(directory)
    results = {"a valid history": not list_history_violations(record, [])}
    for name, operations in HISTORY_ERRORS.items():
        results[name] = list_history_violations(record, operations) == [name]
    for name, inject_error in list_evidence_errors(record, evidence).items():
        previous_count = count_evidence_violations(record, evidence, name)
        inject_error()
        results[name] = count_evidence_violations(record, evidence, name) > previous_count
    for name, is_correct in results.items():
        print("ok  " if is_correct else "FAIL", name)
    return int(not all(results.values()))


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
