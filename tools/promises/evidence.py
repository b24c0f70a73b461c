"""Checks the capture log and the exports against the packets and the clients' history."""
import bisect
import collections
import glob
import os
import re
import struct

from capturelog import Sessions, get_durable_time, load_log
from history import Entry, History, Report, read_lines
from packets import Flow, load_flows


class Evidence:
    def __init__(self, directory: str) -> None:
        self.sessions = load_log(directory)
        self.flows, self.strangers = load_flows(directory + "/packets.pcap")
        self.listed, self.events = read_lines(directory + "/sessions.jsonl"), read_lines(directory + "/cowrie.jsonl")


def check_log(record: History, sessions: Sessions, flows: dict[str, Flow], report: Report) -> None:
    """Each ACK follows two syncs, and its bytes are on two disks after each power loss and at the end."""
    snapshots = [(fault["snapshot"], fault["freeze_time"] * 1e9) for fault in record.faults if "snapshot" in fault]
    snapshots += [(os.path.basename(path), float("inf")) for path in glob.glob(record.directory + "/disks/final-*")]
    for source, flow in flows.items():
        if flow.has_conflict:
            report.add_violation("retransmission with other bytes", source)
        if not flow.acknowledgements or flow.has_reused_port:
            continue
        wire_records = [entry for entry in sessions.get(source, ("", []))[1] if entry.type == 1]
        acknowledged_size, sizes, offset = flow.acknowledgements[-1][0], [size for size, _ in flow.acknowledgements], 0
        report.counts["ACKs"] += len(sizes)
        report.counts["acknowledged bytes"] += acknowledged_size
        if b"".join(entry.payload for entry in wire_records)[:acknowledged_size] != flow.sent[:acknowledged_size]:
            report.add_violation(
                "acknowledged bytes are not in the log",
                f"{source}: {acknowledged_size} acknowledged, {sum(len(entry.payload) for entry in wire_records)} logged",
            )
            continue
        for entry in wire_records:
            if offset >= acknowledged_size:
                break
            acknowledgement_time, sync_times = flow.acknowledgements[bisect.bisect_right(sizes, offset)][1], sorted(entry.sync_times.values())
            description = f"{source} offset {offset} at {acknowledgement_time / 1e9 - record.start_time:.3f}"
            if len(sync_times) < 2 or sync_times[1] > acknowledgement_time:
                report.add_violation(
                    "ACK before the second sync", f"{description}, syncs at {[round(value / 1e9 - record.start_time, 3) for value in sync_times]}"
                )
            for name, snapshot_time in snapshots:
                if acknowledgement_time < snapshot_time:
                    report.counts["records checked on disks after a power loss"] += name.startswith("power")
                    if sum(snapshot == name for snapshot, _ in entry.holders) < 2:
                        report.add_violation("fewer than two copies", f"{description} in {name}")
            offset += len(entry.payload)


def check_sacks_and_replies(record: History, sessions: Sessions, flows: dict[str, Flow], report: Report) -> None:
    """A SACK block and a plaintext reply follow their second sync."""
    for source, flow in flows.items():
        if flow.has_reused_port:
            continue
        entries, spans, offset = sessions.get(source, ("", []))[1], [], 0
        for entry in entries:
            if entry.type == 1:
                spans.append((offset, offset + len(entry.payload), get_durable_time(entry)))
                offset += len(entry.payload)
            elif entry.type == 6:
                start = offset + struct.unpack_from("<i", entry.payload)[0]
                spans.append((start, start + len(entry.payload) - 4, get_durable_time(entry)))
        spans.sort()
        for left, right, sack_time in flow.sacks:
            report.counts["SACK blocks"] += 1
            for start, end, sync_time in spans:
                if start <= left < end and sync_time <= sack_time:
                    left = end
            if left < min(right, len(flow.sent)):
                report.add_violation("SACK before the second sync", f"{source} {left}-{right} at {sack_time / 1e9 - record.start_time:.3f}")
        outputs = [entry for entry in entries if entry.type == 3]
        for payload, send_time in flow.outputs:
            matches = [get_durable_time(entry) for entry in outputs if payload[-40:] in entry.payload]
            report.counts["replies matched" if matches else "replies unmatched"] += 1
            if matches and min(matches) > send_time:
                report.add_violation(
                    "reply before its second sync",
                    f"{source} {payload[:30]!r} at {send_time / 1e9 - record.start_time:.3f}, {(min(matches) - send_time) / 1e6} ms early",
                )


def check_exports(record: History, sessions: Sessions, listed: list[Entry], events: list[Entry], report: Report) -> None:
    """Each session is listed once and closed, and each confirmed write is exported once."""
    listed_counts = collections.Counter(summary["id"] for summary in listed)
    for source, (session_id, entries) in sessions.items():
        if listed_counts[session_id] != 1:
            report.add_violation("session is not listed once", f"{source} {session_id}: {listed_counts[session_id]}")
        for entry in entries:
            if entry.type == 4 and (name := entry.payload.split(b" ", 1)[0].decode()) in (
                "commit",
                "migration",
                "vote",
                "restore",
                "handoff_abort",
                "divergence",
            ):
                report.counts[name + " events"] += 1
                if name == "divergence":
                    report.add_violation("divergence", f"{source} {entry.payload[:400]!r}")
    for summary in listed:
        if not summary.get("end_time"):
            report.add_violation("session is listed as open", f"{summary['source']} {summary['id']} {summary['protocol']} {summary['start_time']}")
    retracted = {(event["session"], event["retracted_timestamp"]) for event in events if event["eventid"] == "decoysplice.retraction"}
    exported: collections.Counter[tuple[str, int]] = collections.Counter()
    for event in events:
        if (
            "input" in event
            and (event["session"], event["timestamp"]) not in retracted
            and (match := re.match(r"echo (\d+) >>|INSERT INTO trace_values VALUES \((\d+)", event["input"]))
        ):
            exported[event["src_ip"], int(match[1] or match[2])] += 1
    for operation in record.operations:
        if operation["operation"] == "append" and operation["outcome"] == "ok" and operation["state"] in ("file", "postgres", "mysql"):
            report.counts["exported writes"] += 1
            if (count := exported[operation["source"], operation["value"]]) != 1:
                report.add_violation("write is not exported once", f"{count} times: {record.describe_operation(operation)}")


def check_evidence(record: History, evidence: Evidence, report: Report) -> None:
    for sender, count in evidence.strangers.items():
        report.add_violation("packet outside an attacker's connection", f"{count} from {sender}")
    check_log(record, evidence.sessions, evidence.flows, report)
    check_sacks_and_replies(record, evidence.sessions, evidence.flows, report)
    check_exports(record, evidence.sessions, evidence.listed, evidence.events, report)
