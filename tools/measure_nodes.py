#!/usr/bin/env python3
"""Usage: tools/measure_nodes.py FRONT_COUNT CELL_COUNT NEW_DIRECTORY

Runs workloads/cells.yaml with the same load for each front machine, and prints the mean
connections, packets, memory and CPU time of one node of each role. It needs root.
"""
import json
import re
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path
from typing import IO, NamedTuple, TypedDict

REPOSITORY = Path(__file__).resolve().parent.parent
WORKLOAD_FRONT_COUNT = 128
FRONTS_PER_SWITCH = 8
WARMUP_SECONDS = 19
WINDOW_SECONDS = 30


class Node(TypedDict):
    role: str
    pid: int
    cell: str
    tier: str


class Sample(NamedTuple):
    connection_count: int
    packet_count: int
    memory_kib: int
    cpu_ns: int
    time_s: float


def take_sample(pid: int) -> Sample:
    process = Path(f"/proc/{pid}")
    counters = next(line.split() for line in (process / "net/dev").read_text().splitlines() if "eth0:" in line)
    memory = next(line.split() for line in (process / "status").read_text().splitlines() if line.startswith("RssAnon"))
    names, values = (line.split() for line in (process / "net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    return Sample(
        connection_count=int(values[names.index("CurrEstab")]),
        packet_count=int(counters[2]) + int(counters[10]),
        memory_kib=int(memory[1]),
        cpu_ns=time.clock_gettime_ns(~pid << 3 | 2),  # the clock of clock_getcpuclockid(3)
        time_s=time.monotonic(),
    )


def wait_for_warmup(log: IO[str]) -> None:
    for line in log:
        sys.stderr.write(line)
        if (progress := re.search(r"running elapsed=(\d+)s", line)) and int(progress[1]) >= WARMUP_SECONDS:
            return
    sys.exit("decoybench has ended during its warm-up")


def main() -> None:
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    front_count, cell_count, directory = int(sys.argv[1]), sys.argv[2], Path(sys.argv[3])
    counts = [f"--{role}={front_count}" for role in ("proxies", "captures", "agents")]
    run = subprocess.Popen([
        REPOSITORY / "bin/decoybench", "run", REPOSITORY / "workloads/cells.yaml", f"--scale={front_count / WORKLOAD_FRONT_COUNT}", *counts,
        f"--cells={cell_count}", f"--switches={max(front_count // FRONTS_PER_SWITCH, 1)}", f"--keep={directory}", f"--report={directory}.json",
    ], stdout=sys.stderr, stderr=subprocess.PIPE, text=True)
    assert run.stderr is not None
    wait_for_warmup(run.stderr)
    status = subprocess.check_output([REPOSITORY / "bin/decoysplice", "lab", "status", "--json", "--dir", directory / "lab"])
    nodes: list[Node] = json.loads(status)["nodes"]
    first_samples = [take_sample(node["pid"]) for node in nodes]
    time.sleep(WINDOW_SECONDS)
    rows: dict[str, list[tuple[float, ...]]] = defaultdict(list)
    for node, first in zip(nodes, first_samples):
        last = take_sample(node["pid"])
        duration_s = last.time_s - first.time_s
        role = node.get("tier") or ("shared " if node["role"] == "agent" and not node["cell"] else "") + node["role"]
        rows[role].append((
            (first.connection_count + last.connection_count) / 2, (last.packet_count - first.packet_count) / duration_s,
            last.memory_kib / 1024, (last.cpu_ns - first.cpu_ns) / 1e6 / duration_s,
        ))
    print(f"{'role':13} nodes connections packets/s memory_MiB cpu_ms/s")
    for role, values in sorted(rows.items()):
        print(f"{role:13} {len(values):5}", *(f"{statistics.mean(column):10.1f}" for column in zip(*values)), flush=True)
    sys.stderr.write(run.stderr.read())
    sys.exit(run.wait())


if __name__ == "__main__":
    main()
