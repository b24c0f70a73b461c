"""Checks what the clients sent and received."""
import collections
import glob
import json
from typing import Any, Callable

Entry = dict[str, Any]
"""One line of a JSON Lines file."""

# A visit that has had no reply for DEPARTURE_SECONDS counts as idle. That only names the violation of its loss.
DEPARTURE_SECONDS, STALL_SECONDS = 4, 10
LOSS_ACTIONS = ("old-disk", "empty-disk", "power-loss", "failed-disk")


def read_lines(pattern: str) -> list[Entry]:
    return [json.loads(line) for path in sorted(glob.glob(pattern)) for line in open(path) if line.endswith("\n")]


def group_by(items: list[Entry], get_key: Callable[[Entry], Any]) -> dict[Any, list[Entry]]:
    groups = collections.defaultdict(list)
    for item in items:
        groups[get_key(item)].append(item)
    return groups


class Report:
    def __init__(self) -> None:
        self.violations: dict[str, list[str]] = collections.defaultdict(list)
        self.counts: collections.Counter[str] = collections.Counter()

    def add_violation(self, name: str, text: str) -> None:
        self.violations[name].append(text)


class History:
    def __init__(self, directory: str) -> None:
        self.directory = directory
        self.operations = sorted(read_lines(directory + "/operations-*.jsonl"), key=lambda operation: operation["start"])
        entries = read_lines(directory + "/faults.jsonl")
        self.faults, self.probes = [entry for entry in entries if entry["nodes"]], [entry for entry in entries if not entry["nodes"]]
        self.start_time = self.operations[0]["start"]
        self.decoys = {
            (summary["source"].rpartition(":")[0].strip("[]"), int(summary["source"].rpartition(":")[2])): summary.get("decoy", "")
            for summary in read_lines(directory + "/sessions.jsonl")
        }

    def list_faults(self, start_time: float, end_time: float) -> list[Entry]:
        return [fault for fault in self.faults if fault["start"] <= end_time and fault["end"] >= start_time]

    def describe_operation(self, operation: Entry) -> str:
        faults = [
            f"{fault['action']} {','.join(fault['nodes'][:5])} {fault['loss_time'] - self.start_time:.1f}-{fault['end'] - self.start_time:.1f}"
            for fault in self.list_faults(operation["start"] - 5, operation["end"])
        ]
        return (
            f"{operation['source']}:{operation.get('port')} {operation['kind']} {operation['operation']} {operation['value'] or ''} at {operation['start'] - self.start_time:.2f}"
            f"+{operation['end'] - operation['start']:.2f} {operation['outcome']} {str(operation['result'])[:160]} {faults}"
        )


def check_values(record: History, report: Report) -> None:
    """A read has each value that was confirmed or read before it, once and in order, and none that was not written."""
    for (_, state), operations in group_by(record.operations, lambda operation: (operation["source"], operation["state"])).items():
        writes = {operation["value"]: operation for operation in operations if operation["operation"] in ("append", "rollback")}
        reads = [operation for operation in operations if operation["operation"] == "read" and operation["outcome"] == "ok"]
        report.counts["confirmed writes"] += sum(write["outcome"] == "ok" for write in writes.values())
        for read in reads:
            report.counts["reads"] += 1
            values, earlier_reads = read["result"], [other for other in reads if other["end"] < read["start"]]
            confirmed = {
                value
                for value, write in writes.items()
                if write["operation"] == "append" and write["outcome"] == "ok" and write["end"] < read["start"]
            }
            possible = {
                value
                for value, write in writes.items()
                if write["operation"] == "append" and write["outcome"] != "refused" and write["start"] < read["end"]
            }
            problems = {
                "lost value": confirmed.union(*(other["result"] for other in earlier_reads)) - set(values),
                "foreign value": set(values) - possible,
                "repeated value": {value for value in values if values.count(value) > 1},
            }
            if state == "file" and not any(problems.values()):
                problems["reordered value"] = {
                    second
                    for first, second in zip(values, values[1:])
                    if writes[second]["outcome"] == "ok" and writes[second]["end"] < writes[first]["start"]
                }
                problems["changed order"] = {len(other["result"]) for other in earlier_reads if values[: len(other["result"])] != other["result"]}
            for name, affected in problems.items():
                if affected:
                    report.add_violation(name, f"{sorted(affected)}: {record.describe_operation(read)}")


def check_replies(record: History, report: Report) -> None:
    """Exact replies, and one identity for each address."""
    identities: dict[tuple[str, str, str], str] = {}
    for operation in record.operations:
        report.counts["operations"] += 1
        if operation["outcome"] == "wrong":
            report.add_violation("wrong reply", record.describe_operation(operation))
        if (
            operation["outcome"] == "ok"
            and operation["operation"] in ("identity", "vote", "connect")
            and operation["result"]
            and operation["state"] != "s7comm"
        ):
            if identities.setdefault((operation["address"], operation["state"], operation["operation"]), operation["result"]) != operation["result"]:
                report.add_violation("changed identity", record.describe_operation(operation))


def affects_slots(fault: Entry) -> bool:
    return fault["action"] != "drain" and any(name.startswith(("full-host", "agent")) for name in fault["nodes"])


def classify_lost_visit(record: History, operations: list[Entry], last_served: Entry) -> tuple[str, str]:
    """Returns the name and the text of the violation. A visit is idle at a loss if it has had no reply for DEPARTURE_SECONDS."""
    host_name = record.decoys.get((last_served["source"], last_served["port"]), "").replace("full-", "full-host-")
    losses = [
        fault
        for fault in record.list_faults(last_served["end"] - 1, float("inf"))
        if fault["action"] in LOSS_ACTIONS and any(name.startswith(host_name if "full" in host_name else "full-host") for name in fault["nodes"])
    ]
    if not losses:
        return "visit lost without the loss of its full host", record.describe_operation(last_served)
    earlier = [operation for operation in operations if operation["outcome"] == "ok" and operation["start"] < losses[0]["loss_time"] + 1]
    idle_seconds = losses[0]["loss_time"] - max(
        [last_served["end"]] + [operation["end"] for operation in earlier if operation["operation"] not in ("close", "reset")]
    )
    closed_connections = {
        operation["connection"]
        for operation in operations
        if operation["operation"] in ("close", "reset") and operation["end"] < losses[0]["loss_time"] - DEPARTURE_SECONDS
    }
    has_left = all(operation["connection"] in closed_connections for operation in earlier)
    name = (
        "departed visit lost"
        if has_left and idle_seconds > DEPARTURE_SECONDS
        else "idle visit lost"
        if idle_seconds > DEPARTURE_SECONDS + 2
        else "busy visit lost"
    )
    return name, f"{idle_seconds:.1f} s before the loss of {host_name or 'a host'}: {record.describe_operation({**last_served, 'result': ''})}"


def check_availability(record: History, report: Report) -> None:
    """Closes, stalls, refusals and lost visits need a fault that explains them."""
    for operations in group_by(record.operations, lambda operation: operation["source"]).values():
        report.counts["visits"] += 1
        served = [operation for operation in operations if operation["outcome"] == "ok" and operation["operation"] in ("read", "append")]
        served_time = served[-1]["end"] if served else float("inf")
        failures = [operation for operation in operations if operation["outcome"] in ("closed", "timeout") and operation["start"] > served_time]
        if is_lost := len(failures) >= 2 and (
            failures[-1]["is_final"]
            or any(
                operation["end"] - operation["start"] < 5 and not record.list_faults(operation["start"] - 1, operation["end"])
                for operation in failures[1:]
            )
        ):
            report.add_violation(*classify_lost_visit(record, operations, served[-1]))
        for operation in operations:
            if is_lost and operation["end"] > served_time:
                continue
            faults = record.list_faults(operation["start"] - 3, operation["end"])
            has_logged_in = operation["operation"] != "connect" and any(
                other["connection"] == operation["connection"]
                and other["outcome"] == "ok"
                and other["operation"] not in ("connect", "prepare")
                and other["end"] <= operation["start"]
                for other in operations
            )
            if operation["outcome"] in ("closed", "timeout") and operation["operation"] not in ("close", "reset"):
                previous_times = [
                    other["start"] for other in operations if other["connection"] == operation["connection"] and other["start"] < operation["start"]
                ]
                faults = record.list_faults(max(previous_times, default=operation["start"]) - 3, operation["end"])
                proxy_count = len({name for fault in faults for name in fault["nodes"] if name.startswith("proxy")})
                if operation["outcome"] == "timeout":
                    report.add_violation("no reply", record.describe_operation(operation))
                elif not faults:
                    report.add_violation("close without a fault", record.describe_operation(operation))
                elif any(map(affects_slots, faults)) or proxy_count > 1 or proxy_count and not has_logged_in:
                    report.counts["documented closes"] += 1
                else:
                    report.add_violation("close under a fault that sessions survive", record.describe_operation(operation))
            elif operation["end"] - max([operation["start"]] + [fault["end"] for fault in faults]) > STALL_SECONDS:
                report.add_violation("stall", record.describe_operation(operation))
            if operation["outcome"] == "refused":
                report.counts["resource errors"] += 1
                if not record.list_faults(operation["start"] - 10, operation["end"]):
                    report.add_violation("resource error without a fault", record.describe_operation(operation))
    for probe in record.probes:
        if probe["problem"]:
            report.add_violation(
                "slow recovery" if probe["action"] == "health" else "operator command failed",
                f"at {probe['start'] - record.start_time:.0f}: {probe['problem'][:400]}",
            )
    report.counts["faults"] = len(record.faults)


def check_history(record: History) -> Report:
    report = Report()
    for check in (check_values, check_replies, check_availability):
        check(record, report)
    return report
