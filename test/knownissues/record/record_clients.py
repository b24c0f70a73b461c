"""Clients with a model of their server. Each records its bytes and raises WrongReply at a difference."""

import json
import os
import pathlib
import random
import re
import socket
import ssl
import struct
import sys
import time
from typing import Any, Callable

import chain_server
from labharness import PASSWORD, Lab, SSHClient

Exchange = tuple[bytes, bytes]


class WrongReply(Exception):
    """A reply differs from the model's."""


class Refused(Exception):
    """An input got the documented resource error (P100)."""


def write_lab_files(directory: str, full_count: int = 2) -> list[str]:
    """Writes the attach and rules files for chain_server.py, and returns the flags of `lab up`."""
    line, frame = {"type": "line"}, {"type": "length_prefix", "length_offset": 0, "length_size": 4}
    protocols = {"chainline": {"request": line, "reply": line}, "chainframe": {"request": frame, "reply": frame},
                 "chainprompt": {"greeting": True, "request": {**line, "telnet": True}, "reply": {"type": "prompt", "prompt": "chain> "}}}
    hosts = [{"name": f"chain-{tier}-{index + 1}", "tier": tier, "command": [sys.executable, "-B", chain_server.__file__],
              "services": {name: {"port": port} for name, port in chain_server.PORTS.items() if tier == "cheap" or name != "raw"}}
             for tier, count in (("cheap", 3), ("full", full_count)) for index in range(count)]
    with open("internal/cluster/rules/default.yaml") as rules_file:
        rules = rules_file.read()
    for section, pattern in (("escalate", "657363616c617465|^escalate"), ("risky", "7269736b79|^risky")):
        rules = rules.replace(f"\n{section}:\n", f"\n{section}:\n" + "".join(f"  {name}: ['{pattern}']\n" for name in protocols))
    for name, content in (("attach.yaml", json.dumps({"version": 1, "protocols": protocols, "hosts": hosts})), ("rules.yaml", rules)):
        with open(os.path.join(directory, name), "w") as output_file:
            output_file.write(content)
    return ["--attach", f"{directory}/attach.yaml", "--rules", f"{directory}/rules.yaml"]


def apply_session_settings(lab: Lab, **settings: int) -> None:
    """Replaces the `sessions` key of the lab's deployment, and runs `config apply`."""
    path = pathlib.Path(lab.directory, "decoysplice.yaml")
    path.write_text(re.sub(r"(?m)^sessions:.*\n(?: .*\n)*", "", path.read_text()) + f"sessions: {json.dumps(settings)}\n")
    lab.run_command("config", "apply")


def try_step(step: Callable[[], Any]) -> str:
    """Returns "ok", or the name of the exception that step raises."""
    try:
        step()
    except (OSError, EOFError, WrongReply, Refused) as error:
        return type(error).__name__
    return "ok"


class Client:
    """state is the model of the visit. barrier is called wherever the client may stay idle."""

    def __init__(self, protocol: str, target: tuple[str, int], source: str, state: dict | None = None, seed: Any = 0) -> None:
        self.protocol, self.target, self.source, self.port = protocol, target, source, 0
        self.state = {} if state is None else state
        self.random = random.Random(seed)
        self.escalation_rate = self.random.choice([0, 0, 0.03])
        self.barrier: Callable[[], None] = lambda: None
        self.sent, self.received = bytearray(), bytearray()
        self.marks: list[tuple[int, int]] = []  # (bytes of answered input, time of the reply in ns)
        self.socket: Any = None

    def connect(self, timeout: float = 70) -> "Client":
        self.socket = socket.create_connection(self.target, timeout, (self.source, 0))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.port = self.socket.getsockname()[1]
        self.start_session()
        return self

    def start_session(self) -> None:
        pass

    def verify_state(self) -> None:
        pass

    def build_exchange(self) -> Exchange:
        raise NotImplementedError

    def is_refusal(self, data: bytes) -> bool:
        return False

    def send_data(self, data: bytes) -> None:
        self.sent += data
        self.socket.sendall(data)

    def read_data(self, size: int) -> bytes:
        data = self.socket.recv(size)
        if not data:
            raise EOFError("closed by the server")
        self.received += data
        return data

    def read_exactly(self, size: int) -> bytes:
        data = b""
        while len(data) < size:
            data += self.read_data(size - len(data))
        return data

    def expect_reply(self, expected: bytes) -> None:
        data = bytearray()
        while len(data) < len(expected):
            data += self.read_data(len(expected) - len(data))
            if not expected.startswith(data):
                offset = len(os.path.commonprefix([bytes(data), expected]))
                raise (Refused if self.is_refusal(data) else WrongReply)(
                    f"offset {offset} of {len(expected)}: expected {expected[max(offset - 20, 0):offset + 30]!r}, got {bytes(data[max(offset - 20, 0):offset + 30])!r}")

    def run_exchange(self, exchange: Exchange) -> None:
        self.send_data(exchange[0])
        self.expect_reply(exchange[1])
        self.marks.append((len(self.sent), time.time_ns()))

    def run_step(self) -> None:
        """Sends one request, one request in two parts, or a pipeline."""
        exchanges = [self.build_exchange() for _ in range(self.random.choice([1, 1, 1, 2, 12]) if self.protocol != "chainprompt" else 1)]
        offset, data = len(self.sent), b"".join(request for request, _ in exchanges)
        if self.random.random() < 0.25:
            cut = self.random.randrange(1, len(exchanges[0][0]))
            self.send_data(data[:cut])
            data = data[cut:]
            time.sleep(0.3)
            self.barrier()
        self.send_data(data)
        if self.random.random() < 0.05:
            time.sleep(0.5)
        for request, expected in exchanges:
            self.expect_reply(expected)
            offset += len(request)
            self.marks.append((offset, time.time_ns()))

    def require_equal(self, expected: Any, got: Any) -> None:
        if expected != got:
            raise (Refused if "fork" in str(got) else WrongReply)(f"expected {str(expected)[-150:]!r}, got {str(got)[-150:]!r}")

    def close(self) -> None:
        if self.socket:
            self.socket.close()


class ModbusClient(Client):
    identification = b""
    transaction_id = 0

    def frame_exchange(self, request: bytes, reply: bytes) -> Exchange:
        self.transaction_id = (self.transaction_id + 1) % 65536
        request, reply = (struct.pack(">HHHB", self.transaction_id, 0, len(pdu) + 1, 1) + pdu for pdu in (request, reply))
        return request, reply

    def build_read(self) -> Exchange:
        return self.frame_exchange(struct.pack(">BHH", 3, 500, 16), b"\x03\x20" + b"".join(self.state.get(index, b"\0\0") for index in range(16)))

    def build_write(self, is_multiple: bool = False) -> Exchange:
        index, value = self.random.randrange(16), self.random.randbytes(2)
        self.state[index] = value
        if is_multiple:
            header = struct.pack(">BHH", 16, 500 + index, 1)
            return self.frame_exchange(header + b"\x02" + value, header)
        request = struct.pack(">BH", 6, 500 + index) + value
        return self.frame_exchange(request, request)

    def start_session(self) -> None:
        self.verify_state()
        if self.random.random() < 0.5:
            self.send_data(self.frame_exchange(b"\x11", b"")[0])
            self.identification = self.read_exactly(self.read_exactly(7)[5] - 1)

    def verify_state(self) -> None:
        self.run_exchange(self.build_read())

    def is_refusal(self, data: bytes) -> bool:
        return len(data) > 8 and data[7] > 0x80 and data[8] == 6

    def build_exchange(self) -> Exchange:
        draw = self.random.random()
        if draw < 0.4:
            return self.build_write(draw < self.escalation_rate)
        return self.frame_exchange(b"\x11", self.identification) if draw > 0.9 and self.identification else self.build_read()


class S7Client(Client):
    reference = 0

    def frame_exchange(self, parameters: bytes, data: bytes, reply_parameters: bytes, reply_data: bytes) -> Exchange:
        self.reference = (self.reference + 1) % 65536
        request = struct.pack(">BBHHHH", 0x32, 1, 0, self.reference, len(parameters), len(data)) + parameters + data
        reply = struct.pack(">BBHHHHH", 0x32, 3, 0, self.reference, len(reply_parameters), len(reply_data), 0) + reply_parameters + reply_data
        request, reply = (struct.pack(">HH", 0x300, len(pdu) + 7) + b"\x02\xf0\x80" + pdu for pdu in (request, reply))
        return request, reply

    def build_read(self) -> Exchange:
        values = b"".join(self.state.get(index, b"\0\0") for index in range(16))
        return self.frame_exchange(bytes.fromhex("0401120a10020020000184000000"), b"", b"\x04\x01", b"\xff\x04\x01\x00" + values)

    def start_session(self) -> None:
        self.send_data(bytes.fromhex("0300001611e00000000100c0010ac1020100c2020102"))
        self.read_exactly(22)
        self.send_data(self.frame_exchange(bytes.fromhex("f0000001000101e0"), b"", b"", b"")[0])
        self.read_exactly(27)
        self.verify_state()

    def verify_state(self) -> None:
        self.run_exchange(self.build_read())

    def build_exchange(self) -> Exchange:
        if self.random.random() >= (0.4 if self.state else self.escalation_rate * 2):
            return self.build_read()
        index, value = self.random.randrange(16), self.random.randbytes(2)
        self.state[index] = value
        return self.frame_exchange(bytes.fromhex("0501120a10020002000184") + (16 * index).to_bytes(3, "big"), b"\x00\x04\x00\x10" + value, b"\x05\x01", b"\xff")


class ChainClient(Client):
    digest = b""

    def start_session(self) -> None:
        if self.protocol == "chainprompt":
            self.expect_reply(chain_server.PROMPT)

    def build_request(self, request: bytes) -> Exchange:
        self.digest, reply = chain_server.compute_reply(self.digest, request)
        return chain_server.frame_message(self.protocol, request, False), chain_server.frame_message(self.protocol, reply, True)

    def build_exchange(self) -> Exchange:
        draw = self.random.random()
        verb = b"escalate" if draw < self.escalation_rate else b"risky" if draw > 0.95 else b"get"
        reply_size, padding_size = (self.random.choices([10, 3000, 200_000], [80, 19, 1])[0] for _ in range(2))
        return self.build_request(b"%s %d %s" % (verb, reply_size, self.random.randbytes(padding_size // 2).hex().encode()))


class MailClient(Client):
    def read_reply(self) -> bytes:
        data = self.read_data(4096)
        while not (data.endswith(b"\n") and data.splitlines()[-1][3:4] == b" "):
            data += self.read_data(4096)
        return data

    def start_tls(self, ciphers: str = "") -> None:
        self.send_data(b"STARTTLS\r\n")
        self.read_reply()
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        if ciphers:
            context.maximum_version = ssl.TLSVersion.TLSv1_2
            context.set_ciphers(ciphers)
        self.socket = context.wrap_socket(self.socket)

    def start_session(self) -> None:
        self.greeting = self.read_reply()
        self.send_data(b"EHLO client\r\n")
        self.read_reply()

    def run_step(self) -> None:
        self.run_exchange((b"MAIL FROM:<a%d@example.org>\r\nRCPT TO:<postmaster>\r\nDATA\r\n" % len(self.sent),
                           b"250 2.1.0 Ok\r\n250 2.1.5 Ok\r\n354 End data with <CR><LF>.<CR><LF>\r\n"))
        self.send_data(b"Subject: test\r\n\r\n" + b"line of text\r\n" * self.random.choice([1, 1, 300]) + b"par")
        time.sleep(0.3)
        self.barrier()
        self.send_data(b"tial\r\n.\r\n")
        self.require_equal(b"250 2.0.0 Ok: queued", self.read_reply()[:20])


class ShellClient(Client):
    def connect(self, timeout: float = 70) -> Client:
        self.shell = SSHClient(self.target, self.source)
        self.socket, self.port = self.shell, self.shell.source[1]
        self.verify_state()
        return self

    def verify_state(self) -> None:
        if self.state:
            self.require_equal("\n".join(self.state), self.shell.run_command("cat /root/list", 70))

    def run_step(self) -> None:
        draw = self.random.random()
        if draw < self.escalation_rate * 2 and self.state:
            self.require_equal("", self.shell.run_command("chmod +x /root/list", 70))
        elif draw < 0.5:
            value = f"v{len(self.state)}"
            self.state[value] = True
            self.require_equal("", self.shell.run_command(f"echo {value} >> /root/list", 70))
            self.sent += f"echo {value} >> /root/list\n".encode()
        elif draw < 0.6:
            self.require_equal("Linux", self.shell.run_command("cat /proc/version", 70)[:5])
        else:
            self.verify_state()


class SQLClient(Client):
    def start_session(self) -> None:
        import pymysql
        self.connection = pymysql.connect(user="root", password=PASSWORD, database="scratch", autocommit=True, defer_connect=True, read_timeout=70)
        self.connection.connect(self.socket)
        if not self.state:
            self.run_query("CREATE TABLE list (n INT)")
            self.state["count"] = 0
        self.verify_state()

    def run_query(self, statement: str) -> list:
        with self.connection.cursor() as cursor:
            cursor.execute(statement)
            return [row[0] for row in cursor.fetchall()]

    def verify_state(self) -> None:
        self.require_equal(list(range(self.state["count"])), self.run_query("SELECT n FROM list"))

    def run_step(self) -> None:
        draw = self.random.random()
        if draw < self.escalation_rate * 2:
            self.run_query("PREPARE s FROM 'SELECT 1'")
        elif draw < 0.5:
            statement = f"INSERT INTO list VALUES ({self.state['count']})"
            self.state["count"] += 1
            self.run_query(statement)
            self.sent += statement.encode() + b"\n"
        elif draw < 0.6:
            self.run_query("SELECT version()")
        else:
            self.verify_state()


CLIENT_TYPES = {"modbus": ModbusClient, "s7comm": S7Client, "smtp": MailClient, "ssh": ShellClient, "mysql": SQLClient,
                **dict.fromkeys(chain_server.PORTS, ChainClient)}
