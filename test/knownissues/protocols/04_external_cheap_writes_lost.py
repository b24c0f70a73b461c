#!/usr/bin/python3 -B
"""Without read_only, a write on an external cheap decoy vanishes if its visit returns while no full machine is free.

The hosts are those of examples/attach/redis.yaml. redis-cli runs SET, PING, EVAL and GET, each on its own
connection. The full machine is drained during the first two, except with --control.
"""
import subprocess
import time

from attachment import run_attached_check
from labkit import BINARY, IS_CONTROL, begin_visit, get_address, get_lab_directory, run_command

FRAME = {"type": "line", "byte_count": r"^\$(\d+)$", "element_count": r"^\*(\d+)$"}
SERVER_COMMAND = ["redis-server", "--protected-mode", "no", "--save", ""]
SERVICES = {"redis": {"port": 6379}}
HOSTS = [
    {"name": "redis-cheap", "tier": "cheap", "services": SERVICES,
     "command": [*SERVER_COMMAND, "--user", "default", "on", "nopass", "~*", "+@all", "-eval"]},
    {"name": "redis-full", "tier": "full", "services": SERVICES, "command": SERVER_COMMAND},
]
RULES = "version: 1\nhold_timeout_ms: 5000\nescalate:\n  redis: ['(?i)^eval ']\n"
SET_COMMAND, EVAL_COMMAND = "SET key value\n", 'EVAL "return 7" 0\n'


def run_client(commands: str) -> str:
    return subprocess.run(["redis-cli", "-h", get_address("redis")], input=commands, check=True, capture_output=True, text=True, timeout=60).stdout


def run_drain(*flags: str) -> None:
    run_command(BINARY, "drain", "redis-full", *flags, "--dir", get_lab_directory())


def check_write() -> tuple[bool, str, str]:
    begin_visit()
    if not IS_CONTROL:
        run_drain()
        time.sleep(2)  # The proxies learn of the drain.
    replies = run_client(SET_COMMAND) + run_client("PING\n")
    if not IS_CONTROL:
        run_drain("--undo")
        time.sleep(2)
    replies += run_client(EVAL_COMMAND)
    if replies != "OK\nPONG\n7\n":
        raise RuntimeError(f"SET, PING and EVAL returned {replies!r}")
    value = run_client("GET key\n").strip()
    return value == "value", "'value'", repr(value)


run_attached_check(check_write, {"protocols": {"redis": {"request": FRAME, "reply": FRAME}}, "hosts": HOSTS}, {"rules.yaml": RULES}, "modbus=1")
