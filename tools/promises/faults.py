"""Applies a seeded schedule of faults, and writes each to a journal."""
import argparse
import glob
import itertools
import os
import random
import shutil
import signal
import subprocess
import time

from history import Entry
from lab import Lab, map_concurrently, print_step, run_program
from visitors import Journal

WARMUP_SECONDS = 15


class FaultRunner:
    def __init__(self, lab: Lab, options: argparse.Namespace) -> None:
        self.lab, self.options, self.generator = lab, options, random.Random(options.seed)
        self.journal, self.snapshot_numbers = Journal(os.path.join(options.output_directory, "faults.jsonl")), itertools.count()

    def save_segments(self, label: str, names: list[str]) -> str:
        """Copies the capture segments of names, and returns the directory of the copies."""
        snapshot_name = f"{label}-{next(self.snapshot_numbers)}"
        for name in names:
            if name.startswith("capture"):
                target = os.path.join(self.options.output_directory, "disks", snapshot_name, name)
                os.makedirs(target)
                subprocess.run(["cp", "--sparse=always", *glob.glob(self.lab.get_data_directory(name) + "/*.segment*"), target], capture_output=True)
        return snapshot_name

    def apply_fault(self, action: str, names: list[str], duration: float) -> None:
        lab, start_time = self.lab, time.time()
        extra: Entry = {}
        print_step(f"{action} {' '.join(names)} for {duration:.1f} s")
        if action == "old-disk":
            stored = [name for name in names if os.path.isdir(lab.get_data_directory(name))]
            lab.apply_fault("pause", *names)
            for name in stored:
                run_program("cp", "-a", "--sparse=always", lab.get_data_directory(name), os.path.join(lab.parent_directory, "old-" + name))
            lab.apply_fault("resume", *names)
            time.sleep(self.generator.uniform(2, 6))
        extra["loss_time"] = time.time()
        if action in ("pause", "partition", "kill"):
            lab.apply_fault(action, *names)
        elif action == "drain":
            extra["exit_status"] = lab.try_command("drain", names[0]).returncode
        elif action == "terminate":
            for name in names:
                if pid := lab.get_pid(name):
                    os.kill(pid, signal.SIGTERM)
            while any(lab.get_pid(name) for name in names) and time.time() < start_time + 60:
                time.sleep(0.1)
        elif action in ("full-disk", "failed-disk"):
            stored = [name for name in names if os.path.ismount(lab.get_data_directory(name))]
            if action == "full-disk":
                filler_paths = map_concurrently(lab.fill_disk, stored)
            else:
                map_concurrently(lab.fail_disk, stored)
            time.sleep(6)
            if action == "failed-disk":
                lab.apply_fault("kill", *names)
                map_concurrently(lambda name: lab.remount_image(name, has_rebooted=False), stored)
        elif action == "power-loss":
            extra["freeze_time"] = lab.cut_power(*names)
            if set(names) >= set(lab.list_nodes("capture")):
                extra["snapshot"] = self.save_segments("power-loss", names)
        else:
            lab.kill_with_sandboxes(*names)
            self.save_segments("replaced", names)
            for name in names:
                lab.erase_directory(name)
                if action == "old-disk" and name in stored:
                    run_program("cp", "-a", os.path.join(lab.parent_directory, "old-" + name) + "/.", lab.get_data_directory(name))
                    shutil.rmtree(os.path.join(lab.parent_directory, "old-" + name))
        time.sleep(duration)
        if action == "drain":
            lab.try_command("drain", names[0], "--undo")
        if action == "full-disk":
            map_concurrently(os.remove, filler_paths)
        if action in ("partition", "power-loss"):
            lab.apply_fault("heal", *names)
        if action not in ("partition", "drain", "full-disk"):
            lab.apply_fault("resume" if action == "pause" else "restart", *names)
        self.journal.add_entry(action=action, nodes=names, start=start_time, end=time.time(), **extra)

    def wait_for_recovery(self) -> None:
        start_time, problem = time.time(), self.lab.wait_until_healthy(45)
        while time.time() < start_time + 45 and any(self.read_recovering(name) for name in self.lab.list_nodes("agent")):
            time.sleep(0.3)
        self.journal.add_entry(action="health", nodes=[], start=start_time, end=time.time(), problem=problem)

    def read_recovering(self, name: str) -> float:
        try:
            return self.lab.sum_metric(name, "visit_owner_recovering")
        except RuntimeError:
            return 1

    def select_nodes(self, target: str) -> list[str]:
        """target is a role, "machine", "all", "all-ROLE" or a node's name."""
        if target == "machine":
            return self.lab.list_machine_nodes(self.lab.nodes[self.generator.choice(self.lab.list_nodes("agent"))]["machine"])
        if target.startswith("all"):
            return self.lab.list_nodes(target[4:])
        return [self.generator.choice(self.lab.list_nodes(target))]

    def run_entry(self, entry: str) -> None:
        """entry is ACTION:TARGET, or several joined by "+", which overlap."""
        steps: list[tuple[float, str, list[str], float]] = []
        for step in entry.split("+"):
            action, target = step.split(":")
            if names := [name for name in self.select_nodes(target) if not any(name in other[2] for other in steps)]:
                steps.append((self.generator.uniform(0, 2) if steps else 0, action, names, self.generator.choice(self.options.outages)))

        def run_step(step: tuple[float, str, list[str], float]) -> None:
            time.sleep(step[0])
            self.apply_fault(*step[1:])

        map_concurrently(run_step, steps)
        self.wait_for_recovery()
        time.sleep(self.generator.uniform(1, 2 * self.options.gap))

    def run_schedule(self) -> None:
        time.sleep(WARMUP_SECONDS)
        for _ in range(self.options.rounds):
            for entry in self.generator.sample(self.options.faults, len(self.options.faults)):
                self.run_entry(entry)
