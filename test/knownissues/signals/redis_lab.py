"""A lab with Redis as a generic protocol without read_only."""
import socket

from attachment import Check, run_attached_check

FRAME = {"type": "line", "byte_count": r"^\$(\d+)$", "element_count": r"^\*(\d+)$"}
SERVER_COMMAND = ["redis-server", "--protected-mode", "no", "--save", "", "--dir", "/proc"]
SERVICES = {"redis": {"port": 6379}}
HOSTS = [
    {"name": "redis-cheap", "tier": "cheap", "services": SERVICES,
     "command": [*SERVER_COMMAND, "--user", "default", "on", "nopass", "~*", "+@all", "-eval"]},
    *({"name": f"redis-full-{number}", "tier": "full", "services": SERVICES, "command": SERVER_COMMAND} for number in range(1, 5)),
]
RULES = "version: 1\nhold_timeout_ms: 5000\nescalate:\n  redis: ['(?i)^eval ']\n"


class RedisClient:
    def __init__(self, address: str) -> None:
        self.socket = socket.create_connection((address, 6379), 20)
        self.reader = self.socket.makefile("rb")

    def send_request(self, request: str) -> str:
        try:
            self.socket.sendall(request.encode() + b"\r\n")
            line = self.reader.readline().decode().strip()
            if line == "$-1":
                return "nil"
            return self.reader.read(int(line[1:]) + 2).decode().strip() if line.startswith("$") else line or "closed"
        except OSError as error:
            return repr(error)

    def close(self) -> None:
        self.reader.close()
        self.socket.close()


def run_request(address: str, request: str) -> str:
    client = RedisClient(address)
    reply = client.send_request(request)
    client.close()
    return reply


def run_redis_check(check: Check) -> None:
    run_attached_check(check, {"protocols": {"redis": {"request": FRAME, "reply": FRAME}}, "hosts": HOSTS}, {"rules.yaml": RULES}, "modbus=1")
