"""Reads copies of the capture nodes' segments, without the product's reader."""
import collections
import glob
import json
import struct
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Iterator


@dataclass(slots=True)
class LogRecord:
    type: int
    payload: bytes
    sync_times: dict[str, int]  # by node, in nanoseconds
    holders: set[tuple[str, str]]  # pairs of a snapshot and a node


Sessions = dict[str, tuple[str, list[LogRecord]]]
"""The id and the records of each session, by its source."""


def get_durable_time(entry: LogRecord) -> int:
    return (sorted(entry.sync_times.values()) + [1 << 63] * 2)[1]


def decode_segment(path: str) -> Iterator[tuple[bytes, int]]:
    """Yields each batch's body and sync time. See "Format, version 1" in docs/capture-log.md."""
    data, offset = Path(path).read_bytes(), 0
    unsynced: list[tuple[bytes, int]] = []
    if data[:4] == b"\x28\xb5\x2f\xfd":
        data = subprocess.run(["zstd", "-dcq"], input=data, capture_output=True).stdout
    marker = data[:8]
    while 0 <= offset <= len(data) - 26 and any(marker):
        _, _, kind, frame_time, size, _ = struct.unpack_from("<QBBqII", data, offset)
        if kind == 2 and offset + 26 + size <= len(data):
            unsynced.append((data[offset + 26 : offset + 26 + size], frame_time))
        elif kind == 3:
            yield from ((body, frame_time) for body, _ in unsynced)
            unsynced = []
        offset = data.find(marker, offset + 26 + size)
    yield from unsynced


def load_log(directory: str) -> Sessions:
    """Returns the valid records of each session by its source."""
    batches: dict[bytes, tuple[dict[str, int], set[tuple[str, str]]]] = {}
    streams: dict[bytes, dict[tuple[int, int], LogRecord]] = collections.defaultdict(dict)
    sessions: Sessions = {}
    for path in glob.glob(directory + "/disks/*/*/*.segment"):
        snapshot, node = path.split("/")[-3:-1]
        for body, sync_time in decode_segment(path):
            sync_times, holders = batches.setdefault(body, ({}, set()))
            sync_times[node] = min(sync_times.get(node, sync_time), sync_time)
            holders.add((snapshot, node))
    for body, (sync_times, holders) in batches.items():
        offset = 20
        while offset + 37 <= len(body):
            session_id, position, _, record_type, size = struct.unpack_from("<16sQqBI", body, offset)
            key, payload = (position & (1 << 48) - 1, -(position >> 48)), body[offset + 37 : offset + 37 + size] if record_type in (
                1,
                3,
                4,
                6,
            ) else b""
            if (entry := streams[session_id].get(key)) is None:
                streams[session_id][key] = LogRecord(record_type, payload, sync_times, holders)
            else:
                entry.sync_times, entry.holders = merge_times(entry.sync_times, sync_times), entry.holders | holders
            offset += 37 + size
    for session_id, stream in streams.items():
        valid: list[LogRecord] = []
        epoch = 0
        for (sequence, negated_epoch), entry in sorted(stream.items(), key=lambda item: item[0]):
            if -negated_epoch >= epoch:
                if sequence != len(valid) + 1:
                    break
                valid.append(entry)
                epoch = -negated_epoch
            elif sequence == len(valid) and entry.payload == valid[-1].payload:  # A successor has repeated this record.
                valid[-1].sync_times, valid[-1].holders = merge_times(valid[-1].sync_times, entry.sync_times), valid[-1].holders | entry.holders
        if valid and valid[0].payload.startswith(b"connect "):
            source = json.loads(valid[0].payload[8:])["source"]
            if len(valid) > len(sessions.get(source, ("", []))[1]):
                sessions[source] = session_id.hex(), valid
    return sessions


def merge_times(first: dict[str, int], second: dict[str, int]) -> dict[str, int]:
    return {node: min(first.get(node, 1 << 63), second.get(node, 1 << 63)) for node in first.keys() | second.keys()}
