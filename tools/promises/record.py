#!/usr/bin/python3
"""Records returning visits on a new lab while its nodes fail. check.py judges the record."""
import argparse
import multiprocessing
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from faults import FaultRunner
from lab import BINARY, Lab, start_lab, wait_until
from visitors import VISIT_LIMIT, run_worker

ROLES = ["proxy", "capture", "agent", "cheap-host", "full-host", "switch", "controller", "indexer"]
ACTIONS = ["kill", "pause", "partition", "old-disk", "empty-disk", "power-loss"]
LAB_FLAGS = ["--all-services", "--switches", "2", "--proxies", "3", "--agents", "3", "--indexers", "2"]
DIRECTORY_VARIABLE, NAMESPACE_VARIABLE = "PROMISES_LAB_DIRECTORY", "PROMISES_HAS_MOUNT_NAMESPACE"
WORKER_TIMEOUT, EXPORT_TIMEOUT = 400, 120


def start_packet_capture(directory: str) -> subprocess.Popen[bytes]:
    log_path, packet_filter = Path(directory, "tcpdump.log"), "ip or (ip6 and not icmp6 and not ip6 multicast)"
    with log_path.open("w") as log:
        process = subprocess.Popen(
            ["tcpdump", "-Z", "root", "-B", "65536", "-ni", "eth0", "--time-stamp-precision=nano", "-w", directory + "/packets.pcap", packet_filter],
            stderr=log,
        )
    wait_until("tcpdump listens", lambda: "listening on" in log_path.read_text())
    return process


def save_output(runner: FaultRunner, name: str, *arguments: str) -> None:
    """Repeats a command of the product while it fails, as it does for a partial answer."""
    start_time = time.time()
    while (result := runner.lab.try_command(*arguments)).returncode and time.time() < start_time + EXPORT_TIMEOUT:
        time.sleep(1)
    runner.journal.add_entry(
        action="command", nodes=[], start=start_time, end=time.time(), problem=f"{arguments}: {result.stderr}" if result.returncode else None
    )
    Path(runner.options.output_directory, name).write_text(result.stdout)


def record_run(lab: Lab, options: argparse.Namespace) -> None:
    """Runs in the attacker's namespace of lab."""
    stop_event, runner = multiprocessing.Event(), FaultRunner(lab, options)
    for visitor_index in range(options.ipv6_visitors):
        batch = "".join(f"address add 2001:db8:a::{visitor_index + 1}:{index}/128 dev lo nodad\n" for index in range(1, VISIT_LIMIT))
        subprocess.run(["ip", "-batch", "-"], input=batch, text=True, check=True)
    capture = start_packet_capture(options.output_directory)
    workers = [multiprocessing.Process(target=run_worker, args=(lab, options, index, stop_event), daemon=True) for index in range(options.workers)]
    for worker in workers:
        worker.start()
    try:
        runner.run_schedule()
        stop_event.set()
        for worker in workers:
            worker.join(WORKER_TIMEOUT)
            if worker.exitcode != 0:
                raise RuntimeError(f"a client process has the exit code {worker.exitcode}, expected 0")
        time.sleep(3)  # Not needed for a verdict: the last closes reach the log and the packet capture.
    finally:
        for worker in workers:
            worker.kill()
        capture.terminate()
        capture.wait()
    runner.wait_for_recovery()
    # The segments come first, so that the index is at least as new as their copies.
    lab.apply_fault("pause", *lab.list_nodes("capture"))
    runner.save_segments("final", lab.list_nodes("capture"))
    lab.apply_fault("resume", *lab.list_nodes("capture"))
    runner.wait_for_recovery()
    save_output(runner, "sessions.jsonl", "sessions", "list", "--json")
    save_output(runner, "cowrie.jsonl", "export", "cowrie")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=lambda path: os.path.abspath(path))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=1, help="how often each entry of --faults is applied")
    parser.add_argument("--visitors", type=int, default=72, help="concurrent visits, at most 250")
    parser.add_argument("--ipv6-visitors", type=int, default=8, help="how many of the visitors use IPv6")
    parser.add_argument("--workers", type=int, default=8, help="client processes")
    parser.add_argument("--gap", type=float, default=2.5, help="typical seconds between faults")
    parser.add_argument("--outages", type=float, nargs="+", default=[0.2, 1, 2.5, 5], help="durations of faults in seconds")
    parser.add_argument(
        "--faults",
        nargs="*",
        help="entries such as kill:proxy, power-loss:all or pause:agent+kill:proxy",
        default=[f"{action}:{target}" for action in ACTIONS for target in ROLES + ["machine"]]
        + ["power-loss:all", "power-loss:all-capture", "power-loss:all-agent", "drain:proxy"],
    )
    parser.add_argument("--lab-flags", default="", help="further flags of `lab generate`")
    return parser.parse_args()


def main() -> int:
    """Runs itself again in a private mount namespace, and then in the lab."""
    options, command = parse_options(), [sys.executable, "-B", "-W", "ignore", *sys.argv]
    if directory := os.environ.get(DIRECTORY_VARIABLE):
        record_run(Lab(directory), options)
        return 0
    if NAMESPACE_VARIABLE not in os.environ:
        os.makedirs(options.output_directory)
        os.execvpe("unshare", ["unshare", "--mount", "--propagation", "private", *command], {**os.environ, NAMESPACE_VARIABLE: "1"})
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with start_lab(LAB_FLAGS + options.lab_flags.split(), os.path.join(options.output_directory, "logs")) as directory:
        return subprocess.run(
            [BINARY, "lab", "exec", "--dir", directory, "attacker", "--", *command], env={**os.environ, DIRECTORY_VARIABLE: directory}
        ).returncode


if __name__ == "__main__":
    sys.exit(main())
