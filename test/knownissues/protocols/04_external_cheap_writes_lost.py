#!/usr/bin/python3 -B
"""A write that an external cheap decoy confirmed vanishes when a later connection of the visit escalates.

The hosts are those of examples/attach/redis.yaml. redis-cli runs SET, EVAL and GET, each on its own
connection. With --control, SET and EVAL share a connection.
"""
import subprocess

from attachment import run_attached_check
from labkit import IS_CONTROL, begin_visit, get_address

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


def check_write() -> tuple[bool, str, str]:
    begin_visit()
    replies = run_client(SET_COMMAND + EVAL_COMMAND) if IS_CONTROL else run_client(SET_COMMAND) + run_client(EVAL_COMMAND)
    if replies != "OK\n7\n":
        raise RuntimeError(f"SET and EVAL returned {replies!r}")
    value = run_client("GET key\n").strip()
    return value == "value", "'value'", repr(value)


run_attached_check(check_write, {"protocols": {"redis": {"request": FRAME, "reply": FRAME}}, "hosts": HOSTS}, {"rules.yaml": RULES}, "modbus=1")
