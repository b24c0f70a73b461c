"""Clients that append numbered values to a visit's state, and read them back."""
import hashlib
import io
import logging
import random
import re
import smtplib
import socket
import struct
import threading
from typing import Any, Callable

import paramiko
import psycopg2
import pymysql

logging.getLogger("paramiko").addHandler(logging.NullHandler())
logging.getLogger("paramiko").propagate = False
PASSWORD, TIMEOUT, VALUE_FILE = "lab-password", 70, "/root/values"
IAC, TELNET_REFUSALS = b"\xff", {b"\xfb": b"\xfe", b"\xfd": b"\xfc"}  # WILL gets DONT, and DO gets WONT.


class ResourceError(Exception):
    """The documented failure for lack of resources, which has no effect."""


class WrongReply(Exception):
    """A reply that no single server gives."""


def check_equal(got: object, expected: object) -> None:
    if got != expected:
        raise WrongReply(f"expected {expected!r}, got {got!r}"[:600])


def parse_values(text: str) -> list[int]:
    if not re.fullmatch(r"(\d+\s*)*", text):
        raise WrongReply(f"expected numbers, got {text!r}"[:600])
    return [int(word) for word in text.split()]


def generate_content(value: int) -> bytes:
    generator = random.Random(value)
    return generator.randbytes(generator.choice([100, 5000, 70000, 300000]))


class Client:
    """One connection. Those with the same state_name share their values within a visit."""

    state_name: str | None
    append_value: Callable[..., None]
    read_values: Callable[..., list[int]]
    escalate: Callable[..., object]
    send_risky_input: Callable[..., object]
    read_identity: Callable[..., object]
    check_session: Callable[..., object]

    def __init__(self, source: str, address: str) -> None:
        raise NotImplementedError

    def dial(self, source: str, address: str, port: int) -> socket.socket:
        self.socket = socket.create_connection((address, port), timeout=TIMEOUT, source_address=(source, 0))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.port, self.counter = self.socket.getsockname()[1], 0
        self.identifier: object = None
        return self.socket

    def check_identifier(self, identifier: object) -> None:
        self.identifier = self.identifier or identifier
        check_equal(identifier, self.identifier)

    def reset_connection(self) -> None:
        """Sends a TCP reset, as a client that is killed with unread data does."""
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.socket.shutdown(socket.SHUT_RD)
        self.socket.close()

    def prepare_state(self) -> None:
        pass

    def close(self) -> None:
        self.socket.close()


class ShellClient(Client):
    state_name = "file"
    run_command: Callable[..., str]

    def run_checked(self, command: str) -> str:
        output = self.run_command(command)
        if "fork: " in output:
            raise ResourceError(output[:200])
        return output

    def prepare_state(self) -> None:
        check_equal(self.run_checked(f"touch {VALUE_FILE}"), "")

    def append_value(self, value: int) -> None:
        check_equal(self.run_checked(f"echo {value} >> {VALUE_FILE}"), "")

    def read_values(self) -> list[int]:
        return parse_values(self.run_checked(f"cat {VALUE_FILE}"))

    def escalate(self) -> None:
        check_equal(self.run_checked(f"chmod +x {VALUE_FILE}"), "")

    def send_risky_input(self) -> str:
        return self.run_checked("cat /proc/version")

    def read_identity(self) -> str:
        return self.run_checked("hostname")

    def check_session(self) -> None:
        counter, identifier = parse_values(self.run_checked("n=$((n+1)); echo $n $$"))
        self.counter += 1
        check_equal(counter, self.counter)
        self.check_identifier(identifier)


class ExecClient(ShellClient):
    def __init__(self, source: str, address: str) -> None:
        self.transport = paramiko.Transport(self.dial(source, address, 22))
        self.transport.auth_timeout = self.transport.banner_timeout = self.transport.handshake_timeout = TIMEOUT
        try:
            self.transport.start_client(timeout=TIMEOUT)
            self.host_key = self.transport.get_remote_server_key().get_base64()
            self.transport.auth_password("root", PASSWORD, fallback=False)
            self.start_shell()
        except Exception:
            self.transport.close()
            raise

    def start_shell(self) -> None:
        pass

    def open_channel(self) -> paramiko.Channel:
        channel = self.transport.open_session(timeout=TIMEOUT)
        channel.settimeout(TIMEOUT)
        channel.set_combine_stderr(True)
        return channel

    def run_command(self, command: str) -> str:
        channel = self.open_channel()
        channel.exec_command(command)
        output = channel.makefile("rb").read().decode(errors="replace")
        if not channel.status_event.wait(TIMEOUT):
            raise TimeoutError(f"no exit status for {command!r}")
        if channel.exit_status == -1:
            raise EOFError(f"the connection closed during {command!r}")
        channel.close()
        return output.strip()

    def check_session(self) -> None:
        check_equal(self.run_checked("echo $((6*7))"), "42")

    def use_sftp(self, function: Callable[[paramiko.SFTPClient], object]) -> None:
        with paramiko.SFTPClient.from_transport(self.transport) as sftp:
            sftp.get_channel().settimeout(TIMEOUT)
            try:
                function(sftp)
            except FileNotFoundError as error:
                raise WrongReply(f"a confirmed upload is missing: {error}") from error
            except OSError as error:
                if str(error) == "Failure":
                    raise ResourceError("Failure") from error
                raise

    def upload_file(self, value: int) -> None:
        self.use_sftp(lambda sftp: sftp.putfo(io.BytesIO(generate_content(value)), f"/root/upload{value}"))

    def check_upload(self, value: int) -> None:
        content, path, downloaded = generate_content(value), f"/root/upload{value}", io.BytesIO()
        if value % 2:
            return check_equal(self.run_checked("md5sum " + path), f"{hashlib.md5(content).hexdigest()}  {path}")
        self.use_sftp(lambda sftp: sftp.getfo(path, downloaded))
        if not self.transport.is_active():
            raise EOFError("the connection closed during a download")
        check_equal(hashlib.md5(downloaded.getvalue()).hexdigest(), hashlib.md5(content).hexdigest())

    def close(self) -> None:
        self.transport.close()


class PromptReader:
    send_data: Callable[[str], None]
    receive_data: Callable[[], bytes]

    def read_until(self, pattern: str) -> str:
        text = ""
        while not re.search(pattern, text):
            if not (data := self.receive_data()):
                raise EOFError(f"the connection closed after {text[-100:]!r}")
            text += data.decode(errors="replace")
        return re.sub(r"\x1b\[[?\d;]*[a-zA-Z]|\x1b\][^\x07]*\x07|[\r\0]", "", text)

    def run_command(self, command: str) -> str:
        self.send_data(command + "\r")
        lines = self.read_until(r"root@[^\n]*# $").split("\n")
        check_equal(lines[0], command)
        return "\n".join(lines[1:-1]).strip()


class TerminalClient(PromptReader, ExecClient):
    check_session = ShellClient.check_session

    def start_shell(self) -> None:
        self.channel = self.open_channel()
        self.channel.get_pty(width=200)
        self.channel.invoke_shell()
        self.send_data, self.receive_data = self.channel.sendall, lambda: self.channel.recv(65536)
        self.read_until(r"root@[^\n]*# $")


class StdinClient(PromptReader, ExecClient):
    check_session = ShellClient.check_session

    def start_shell(self) -> None:
        self.channel = self.open_channel()
        self.channel.exec_command("bash")
        self.receive_data = lambda: self.channel.recv(65536)

    def run_command(self, command: str) -> str:
        self.channel.sendall(command + "\necho END\n")
        return self.read_until("END\n$")[:-4].strip()


class TelnetClient(PromptReader, ShellClient):
    def __init__(self, source: str, address: str) -> None:
        self.dial(source, address, 23)
        self.send_data = lambda text: self.socket.sendall(text.replace("\r", "\r\n").encode())
        self.receive_data, self.stream = self.receive_text, self.socket.makefile("rb")
        self.read_until("login: $")
        self.send_data("root\r")
        self.read_until("Password: $")
        self.send_data(PASSWORD + "\r")
        self.read_until(r"root@[^\n]*# $")

    def receive_text(self) -> bytes:
        """Returns the next byte of text, and refuses each option that precedes it."""
        while (data := self.stream.read(1)) == IAC:
            if refusal := TELNET_REFUSALS.get(self.stream.read(1)):
                self.socket.sendall(IAC + refusal + self.stream.read(1))
        return data

    def reset_connection(self) -> None:
        self.stream.close()
        super().reset_connection()

    def close(self) -> None:
        self.stream.close()
        super().close()

    def run_command(self, command: str) -> str:
        self.send_data(command + "\r")
        lines = self.read_until(r"root@[^\n]*# $").split("\n")
        return "\n".join(lines[lines[0] == command : -1]).strip()


class SQLClient(Client):
    connection: Any
    run_statement: Callable[..., list[Any]]

    def prepare_state(self) -> None:
        self.run_statement("CREATE TABLE IF NOT EXISTS trace_values (v integer)")

    def append_value(self, value: int) -> None:
        self.run_statement(f"INSERT INTO trace_values VALUES ({value})")

    def append_in_transaction(self, value: int, is_committed: bool) -> None:
        self.run_statement("BEGIN")
        try:
            self.append_value(value)
        except ResourceError:
            is_committed = False
            raise
        finally:
            self.run_statement("COMMIT" if is_committed else "ROLLBACK")

    def read_values(self) -> list[int]:
        return sorted(row[0] for row in self.run_statement("SELECT v FROM trace_values"))

    def send_risky_input(self) -> str:
        return self.run_statement("SELECT version()")[0][0]

    read_identity = send_risky_input

    def close(self) -> None:
        try:
            self.connection.close()
        except Exception:
            pass


class PostgresClient(SQLClient):
    state_name = "postgres"

    def __init__(self, source: str, address: str) -> None:
        """libpq cannot bind a source address, so it connects through a relay on loopback."""
        remote, listener = self.dial(source, address, 5432), socket.create_server(("127.0.0.1", 0))
        self.has_timed_out = False

        def copy_replies(local: socket.socket) -> None:
            try:
                while data := remote.recv(65536):
                    local.sendall(data)
            except OSError as error:
                self.has_timed_out = isinstance(error, TimeoutError)
            try:
                local.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

        def copy_requests() -> None:
            with listener, listener.accept()[0] as local, remote:
                local.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=copy_replies, args=(local,), daemon=True).start()
                try:
                    while data := local.recv(65536):
                        remote.sendall(data)
                    remote.shutdown(socket.SHUT_RDWR)
                except OSError:
                    pass

        port = listener.getsockname()[1]
        threading.Thread(target=copy_requests, daemon=True).start()
        self.connection = psycopg2.connect(
            host="127.0.0.1",
            port=port,
            user="postgres",
            password=PASSWORD,
            dbname="scratch",
            sslmode=random.choice(["disable", "prefer"]),
            gssencmode="disable",
        )
        self.connection.autocommit = True

    def run_statement(self, statement: str) -> list[Any]:
        try:
            cursor = self.connection.cursor()
            cursor.execute(statement)
            return cursor.fetchall() if cursor.description else []
        except psycopg2.Error as error:
            if error.pgcode == "53200":
                raise ResourceError(str(error)) from error
            if error.pgcode and not error.pgcode.startswith(("57P", "08")):
                raise WrongReply(f"{statement}: {error}") from error
            raise TimeoutError(statement) if self.has_timed_out else error

    def escalate(self) -> None:
        check_equal(self.run_statement("SELECT length(pg_read_file('PG_VERSION'))"), [(3,)])

    def check_session(self) -> None:
        self.check_identifier(self.run_statement("SELECT pg_backend_pid()")[0][0])


class MySQLClient(SQLClient):
    state_name = "mysql"

    def __init__(self, source: str, address: str) -> None:
        self.connection = pymysql.connect(
            user="root", password=PASSWORD, database="scratch", autocommit=True, read_timeout=TIMEOUT, defer_connect=True
        )
        self.connection.connect(self.dial(source, address, 3306))

    def run_statement(self, statement: str) -> list[Any]:
        try:
            cursor = self.connection.cursor()
            cursor.execute(statement)
            return list(cursor.fetchall())
        except pymysql.Error as error:
            if error.args[0] == 1041:
                raise ResourceError(str(error)) from error
            if isinstance(error.args[0], int) and 1000 <= error.args[0] < 2000 and error.args[0] not in (1053, 1927):
                raise WrongReply(f"{statement}: {error}") from error
            raise

    def escalate(self) -> None:
        self.run_statement("SELECT LOAD_FILE('/etc/hostname')")

    def check_session(self) -> None:
        self.check_identifier(self.run_statement("SELECT connection_id()")[0][0])

    def reset_connection(self) -> None:
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.connection._force_close()


class FrameClient(Client):
    """Value N is stored as MARK + N in word N."""

    MARK, WORD_COUNT = 0xA500, 100

    def receive_exactly(self, size: int) -> bytes:
        data = b""
        while len(data) < size:
            if not (chunk := self.socket.recv(size - len(data))):
                raise EOFError("the connection closed")
            data += chunk
        return data

    def parse_words(self, data: bytes) -> list[int]:
        check_equal(len(data), 2 * self.WORD_COUNT)
        return [index for index, word in enumerate(struct.unpack(f">{self.WORD_COUNT}H", data)) if word == self.MARK + index]


class ModbusClient(FrameClient):
    state_name = "modbus"

    def __init__(self, source: str, address: str) -> None:
        self.dial(source, address, 502)

    def send_request(self, request: bytes) -> bytes:
        self.counter += 1
        self.socket.sendall(struct.pack(">HHHB", self.counter, 0, len(request) + 1, 1) + request)
        transaction_id, _, size, _ = struct.unpack(">HHHB", self.receive_exactly(7))
        reply = self.receive_exactly(size - 1)
        check_equal(transaction_id, self.counter)
        if reply == bytes([request[0] | 0x80, 6]):
            raise ResourceError("exception 6")
        return reply

    def append_value(self, value: int) -> None:
        request = struct.pack(">BHH", 6, value, self.MARK + value)
        check_equal(self.send_request(request), request)

    def read_values(self) -> list[int]:
        return self.parse_words(self.send_request(struct.pack(">BHH", 3, 0, self.WORD_COUNT))[2:])

    def escalate(self) -> None:
        check_equal(self.send_request(struct.pack(">BHHBH", 16, 900, 1, 2, 7)), struct.pack(">BHH", 16, 900, 1))

    def send_risky_input(self) -> str:
        return self.send_request(b"\x2b\x0e\x01\x00").hex()

    read_identity = check_session = send_risky_input


class S7Client(FrameClient):
    state_name = "s7comm"

    def __init__(self, source: str, address: str) -> None:
        self.dial(source, address, 102)
        self.send_frame(bytes.fromhex("11e00000000100c0010ac1020100c2020102"))
        self.send_request(bytes.fromhex("f0000001000101e0"))

    def send_frame(self, payload: bytes) -> bytes:
        self.socket.sendall(struct.pack(">HH", 0x300, len(payload) + 4) + payload)
        return self.receive_exactly(struct.unpack(">HH", self.receive_exactly(4))[1] - 4)

    def send_request(self, parameters: bytes, data: bytes = b"") -> bytes:
        self.counter += 1
        reply = self.send_frame(b"\x02\xf0\x80" + struct.pack(">BBHHHH", 0x32, 1, 0, self.counter, len(parameters), len(data)) + parameters + data)[
            3:
        ]
        reference, parameter_size, _, error = struct.unpack(">HHHH", reply[4:12])
        check_equal(reference, self.counter)
        if error == 0x8302:
            raise ResourceError("error 0x8302")
        check_equal(error, 0)
        return reply[12 + parameter_size :]

    def encode_item(self, function_code: int, offset: int, size: int) -> bytes:
        return bytes([function_code, 1, 0x12, 0x0A, 0x10, 2]) + struct.pack(">HHI", size, 1, 0x84000000 | 8 * offset)

    def append_value(self, value: int) -> None:
        check_equal(self.send_request(self.encode_item(5, 2 * value, 2), struct.pack(">BBHH", 0, 4, 16, self.MARK + value)), b"\xff")

    def read_values(self) -> list[int]:
        return self.parse_words(self.send_request(self.encode_item(4, 0, 2 * self.WORD_COUNT))[4:])

    def check_session(self) -> None:
        self.read_values()

    escalate = send_risky_input = read_identity = check_session


class SMTPClient(Client):
    """SMTP connections share no state, so a value is only sent."""

    state_name = None

    def __init__(self, source: str, address: str) -> None:
        self.smtp = smtplib.SMTP(local_hostname="client.test")
        self.smtp.sock = self.dial(source, address, 25)
        self.greeting = self.check_code(self.smtp.getreply(), 220)
        self.check_code(self.smtp.ehlo(), 250)

    def check_code(self, reply: tuple[int, bytes], *expected_codes: int) -> str:
        if reply[0] in (452, 454) and reply[0] not in expected_codes:
            self.smtp.rset()
            raise ResourceError(str(reply))
        if reply[0] not in expected_codes:
            raise WrongReply(f"expected one of {expected_codes}, got {reply}")
        return reply[1].decode()

    def append_value(self, value: int) -> None:
        self.check_code(self.smtp.mail("a@client.test"), 250)
        self.check_code(self.smtp.rcpt("root@example.test"), 250)
        self.check_code(self.smtp.data(f"Subject: {value}\r\n\r\n" + "line\r\n" * 200), 250)

    def escalate(self) -> None:
        self.check_code(self.smtp.mail("a@client.test"), 250)
        self.check_code(self.smtp.rcpt("b@relay.test"), 250, 454, 554)
        self.check_code(self.smtp.rset(), 250)

    def send_risky_input(self) -> str:
        return self.check_code(self.smtp.verify("root"), 250, 252, 502)

    def read_identity(self) -> str:
        return self.greeting

    def check_session(self) -> None:
        self.check_code(self.smtp.noop(), 250)

    def close(self) -> None:
        self.smtp.close()


CLIENT_TYPES: dict[str, type[Client]] = {
    "exec": ExecClient,
    "terminal": TerminalClient,
    "stdin": StdinClient,
    "telnet": TelnetClient,
    "postgres": PostgresClient,
    "mysql": MySQLClient,
    "modbus": ModbusClient,
    "s7comm": S7Client,
    "smtp": SMTPClient,
}
