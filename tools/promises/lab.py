"""A temporary lab whose nodes have ext4 images, and its faults."""
import contextlib
import fcntl
import glob
import json
import os
import shutil
import signal
import struct
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable, Iterable, Iterator, TypeVar

from history import Entry

BINARY = os.path.abspath(os.environ.get("DECOYSPLICE_BINARY", Path(__file__).parents[2] / "bin/decoysplice"))
IMAGE_SIZES = {"capture": "3G", "agent": "4G", "full-host": "4G"}
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
Item = TypeVar("Item")
Result = TypeVar("Result")


def print_step(text: str) -> None:
    print(time.strftime("%H:%M:%S"), text, flush=True)


def map_concurrently(function: Callable[[Item], Result], items: Iterable[Item]) -> list[Result]:
    items = list(items)
    with ThreadPoolExecutor(max(len(items), 1)) as executor:
        return list(executor.map(function, items))


def run_program(*arguments: str, timeout: float = 300) -> str:
    result = subprocess.run(arguments, capture_output=True, text=True, timeout=timeout)
    if result.returncode != 0:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr[-500:]}")
    return result.stdout


def list_descendants(pid: int) -> list[int]:
    children: list[int] = []
    for path in glob.glob(f"/proc/{pid}/task/*/children"):
        try:
            with open(path) as file:
                children += map(int, file.read().split())
        except OSError:
            pass
    return children + [descendant for child in children for descendant in list_descendants(child)]


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    deadline = time.time() + 120
    while not condition():
        if time.time() > deadline:
            raise TimeoutError(f"timeout after 120 s waiting until {description}")
        time.sleep(0.01)


def has_stopped(pid: int) -> bool:
    """Returns whether each thread of pid is stopped or has exited."""
    for path in Path(f"/proc/{pid}/task").glob("*/stat"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if path.read_text().rpartition(") ")[2][0] not in "TZX":
                return False
    return True


class Lab:
    def __init__(self, directory: str) -> None:
        self.directory, self.parent_directory = directory, os.path.dirname(directory)
        status = self.get_status()
        self.services, self.nodes = status["services"], {node["name"]: node for node in status["nodes"]}

    def try_command(self, *arguments: str, timeout: float = 300) -> subprocess.CompletedProcess[str]:
        return subprocess.run([BINARY, *arguments, "--dir", self.directory], capture_output=True, text=True, errors="replace", timeout=timeout)

    def run_command(self, *arguments: str, timeout: float = 300) -> str:
        return run_program(BINARY, *arguments, "--dir", self.directory, timeout=timeout)

    def get_status(self) -> Entry:
        return json.loads(self.run_command("lab", "status", "--json"))

    def get_pid(self, name: str) -> int | None:
        return next(node for node in self.get_status()["nodes"] if node["name"] == name).get("pid")

    def list_addresses(self, protocol: str, key: str = "address") -> list[str]:
        return [service[key] for service in self.services if service["protocol"] == protocol]

    def list_nodes(self, prefix: str) -> list[str]:
        return [name for name in self.nodes if name.startswith(prefix)]

    def list_machine_nodes(self, machine: str) -> list[str]:
        return [name for name, node in self.nodes.items() if node["machine"] == machine]

    def sum_metric(self, node: str, name: str) -> float:
        lines = self.run_command("metrics", node).splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith("decoysplice_" + name))

    def apply_fault(self, action: str, *names: str) -> None:
        map_concurrently(lambda name: self.run_command("lab", "fault", action, name), names)

    def wait_until_healthy(self, timeout: float = 60) -> str | None:
        """Returns the last output of `health` if it still fails after timeout, and otherwise None."""
        deadline = time.time() + timeout
        while (result := self.try_command("health")).returncode != 0:
            if time.time() > deadline:
                return result.stdout + result.stderr
            time.sleep(0.3)
        return None

    def get_data_directory(self, name: str) -> str:
        return os.path.join(self.directory, "data", name)

    def kill_with_sandboxes(self, *names: str) -> None:
        """Kills the nodes and their descendants, as the loss of their machines does."""

        def kill_node(name: str) -> None:
            pid, descriptors = self.get_pid(name), []
            if pid:
                self.apply_fault("pause", name)
                for descendant in list_descendants(pid):
                    try:
                        descriptors.append(os.pidfd_open(descendant))
                    except OSError:
                        pass
            for descriptor in descriptors:
                try:
                    signal.pidfd_send_signal(descriptor, signal.SIGKILL)
                except OSError:
                    pass
                os.close(descriptor)
            self.apply_fault("kill", name)

        map_concurrently(kill_node, names)

    def erase_directory(self, name: str) -> None:
        for path in glob.glob(self.get_data_directory(name) + "/*") + glob.glob(self.get_data_directory(name) + "/.*"):
            if os.path.isdir(path):
                shutil.rmtree(path)
            else:
                os.remove(path)

    def cut_power(self, *names: str) -> float:
        """Freezes and isolates the nodes, drops their unsynced data, kills them and remounts their images.

        Returns the time by which all were frozen. The nodes remain partitioned.
        """
        running = [node for node in self.get_status()["nodes"] if node["name"] in names and node.get("pid")]
        for node in running:
            os.kill(node["pid"], signal.SIGSTOP)
        for node in running:  # A sync that the shutdown interrupts could report success.
            wait_until(f"{node['name']} has stopped", lambda: has_stopped(node["pid"]))
        mounted = [name for name in names if os.path.ismount(self.get_data_directory(name))]
        for name in mounted:
            shut_down_file_system(self.get_data_directory(name), self.get_image_path(name))
        freeze_time = time.time()
        self.apply_fault("partition", *names)
        self.kill_with_sandboxes(*names)
        map_concurrently(self.remount_image, mounted)
        return freeze_time

    def fail_disk(self, name: str) -> None:
        """Makes each further access to the node's image fail with EIO, until remount_image."""
        shut_down_file_system(self.get_data_directory(name), self.get_image_path(name))

    def fill_disk(self, name: str) -> str:
        """Allocates the free blocks of the node's image, and returns the path of the file that has them."""
        if not os.path.ismount(self.get_data_directory(name)):
            raise RuntimeError(f"the directory of {name} is not an image")
        path, size = os.path.join(self.get_data_directory(name), "filler"), 1 << 30
        with open(path, "ab") as file:
            offset = file.tell()
            while size >= 1024:
                try:
                    os.posix_fallocate(file.fileno(), offset, size)
                    offset += size
                except OSError:
                    size //= 2
        return path

    def get_image_path(self, name: str) -> str:
        return os.path.join(self.parent_directory, name + ".ext4")

    def remount_image(self, name: str, has_rebooted: bool = True) -> None:
        directory, image = self.get_data_directory(name), self.get_image_path(name)
        run_program("umount", "--lazy", directory)
        # A new backing file gets a new superblock, even if a dying process still holds the previous one.
        run_program("cp", "--sparse=always", image, image + ".next")
        os.rename(image + ".next", image)
        run_program("mount", "-o", "loop", image, directory)
        if not has_rebooted:
            return
        # The kernel's boot id stays, so the files that depend on it are invalidated as a reboot would.
        for path in glob.glob(directory + "/*.identity"):
            os.utime(path)
        for path in glob.glob(directory + "/slots/*.resident"):
            os.remove(path)


def shut_down_file_system(directory: str, image: str) -> None:
    """Refuses any directory that is not the mount point of image."""
    device = os.stat(directory).st_dev
    with open(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/loop/backing_file") as file:
        if not os.path.ismount(directory) or file.read().strip() != image:
            raise RuntimeError(f"{directory} is not the mount point of {image}")
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    finally:
        os.close(descriptor)


def mount_images(directory: str) -> None:
    """Gives each node that has data an ext4 image."""
    with open(os.path.join(directory, "lab.json")) as file:
        names = [node["name"] for node in json.load(file)["nodes"] if not node["name"].startswith("cheap")]
    for name in names:
        image, mount_point = os.path.join(os.path.dirname(directory), name + ".ext4"), os.path.join(directory, "data", name)
        os.makedirs(mount_point, exist_ok=True)
        run_program("truncate", "--size", IMAGE_SIZES.get(name.rsplit("-", 1)[0], "1G"), image)
        run_program("mkfs.ext4", "-q", "-m", "0", "-J", "size=16", "-E", "lazy_itable_init=0,lazy_journal_init=0", image)
        run_program("mount", "-o", "loop", image, mount_point)
        os.rmdir(os.path.join(mount_point, "lost+found"))


@contextlib.contextmanager
def start_lab(lab_flags: list[str], log_directory: str) -> Iterator[str]:
    """Yields the directory of a running lab, and copies its logs to log_directory at the end. The caller needs a private mount namespace."""
    parent_directory = os.path.realpath(tempfile.mkdtemp(prefix="promises-"))
    os.chmod(parent_directory, 0o755)
    directory = os.path.join(parent_directory, "lab")
    try:
        run_program("mount", "--bind", "--make-shared", parent_directory, parent_directory)
        run_program(BINARY, "lab", "generate", "--dir", directory, *lab_flags)
        mount_images(directory)
        run_program(BINARY, "lab", "start", "--dir", directory, "--detach")
        yield directory
    finally:
        subprocess.run([BINARY, "lab", "down", "--dir", directory], capture_output=True)
        subprocess.run(["cp", "-rT", os.path.join(directory, "logs"), log_directory])
        subprocess.run(["umount", "--recursive", "--lazy", parent_directory], capture_output=True)
        shutil.rmtree(parent_directory, ignore_errors=True)
