"""Plays the sessions of a JSON list on stdin, and prints a JSON list with the replies and surprises of each."""

import concurrent.futures
import io
import json
import re
import smtplib
import socket
import sys
import time
from typing import Any

import paramiko
import psycopg2
import pymysql

Record = dict[str, Any]
TIMEOUT_SECONDS = 60
PROMPT = r"\x1b\[\?2004h.*[#$] $"
ESCAPE_SEQUENCE = r"\x1b\[[?0-9;]*[a-zA-Z]|\x1b\][^\a]*\a|\r"
KEYS = {"TAB": "\t", "ESC": "\x1b", "BS": "\x7f", "UP": "\x1b[A", "LEFT": "\x1b[D", "HOME": "\x01", "END": "\x05"}
CLIENT_KEY = paramiko.ECDSAKey.generate()


def encode_key(match: re.Match[str]) -> str:
    name = match[1]
    return chr(ord(name[2]) & 0x1F) if name.startswith("C-") else KEYS.get(name, match[0])


class SSHVisit:
    def __init__(self, session: Record) -> None:
        self.session = session
        self.client = self.log_in({})
        self.shell: paramiko.Channel | None = None
        if session["mode"] in ("exec", "reconnect"):
            return
        self.shell = self.open_channel()
        if session["mode"].startswith("pty"):
            self.shell.get_pty("xterm", 80, 24)
        if "command" in session:
            self.shell.exec_command(session["command"])
        else:
            self.shell.invoke_shell()
        if session["mode"].startswith("pty"):
            self.read_until(self.shell, PROMPT)
        else:
            self.run_step({"input": "true"})

    def log_in(self, step: Record) -> paramiko.Transport:
        sock = socket.create_connection((self.session["address"], 22), TIMEOUT_SECONDS, (self.session["source"], 0))
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        client, login = paramiko.Transport(sock), self.session | step
        if step.get("key"):
            client.connect(username=login["user"], pkey=CLIENT_KEY)
        else:
            client.connect(username=login["user"], password=login["password"])
        return client

    def open_channel(self) -> paramiko.Channel:
        channel = self.client.open_session()
        channel.settimeout(TIMEOUT_SECONDS)
        channel.set_combine_stderr(True)
        if "locale" in self.session:
            channel.set_environment_variable("LANG", self.session["locale"])
        return channel

    @staticmethod
    def read_until(channel: paramiko.Channel, pattern: str) -> str:
        output = ""
        while not re.search(pattern, output):
            data = channel.recv(65536)
            if not data:
                break
            output += data.decode("latin-1")
        return re.sub(ESCAPE_SEQUENCE, "", re.sub(PROMPT, "", output))

    def run_command(self, command: str, stdin: bytes) -> str:
        with self.open_channel() as channel:
            channel.set_combine_stderr(False)
            channel.exec_command(command)
            channel.sendall(stdin)
            channel.shutdown_write()
            output: str = (channel.makefile("rb").read() + channel.makefile_stderr("rb").read()).decode("latin-1")
            status = channel.recv_exit_status()
            return f"{output}\nexit status {status}" if status else output

    def type_line(self, shell: paramiko.Channel, step: Record) -> str:
        for keys in re.findall(r"<[\w-]+>|.[^<]*", step["input"]):
            shell.sendall(re.sub(r"<([\w-]+)>", encode_key, keys).encode())
            time.sleep(0.05)
        if step.get("enter", True):
            shell.sendall(b"\r")
        elif step["input"] != "q" and not step["input"].endswith("<C-c>"):
            return ""
        return self.read_until(shell, step.get("until", PROMPT)).partition("\n")[2]

    def run_step(self, step: Record) -> str:
        if self.session["mode"] == "reconnect":
            self.client.close()
            self.client = self.log_in({})
        text = step["input"].replace("{public_key}", f"{CLIENT_KEY.get_name()} {CLIENT_KEY.get_base64()}")
        content = step.get("content", "").encode() + b"#" * step.get("padding_bytes", 0)
        if step.get("kind") == "sftp":
            with paramiko.SFTPClient.from_transport(self.client) as sftp:
                sftp.putfo(io.BytesIO(content), text)
            return "ok"
        if step.get("kind") == "scp":
            return self.run_command("scp -t " + text, b"C0644 %d file\n%s\0" % (len(content), content)).replace("\0\0\0", "ok")
        if self.shell is None:
            return self.run_command(text, step.get("stdin", "").encode())
        if self.session["mode"].startswith("pty"):
            return self.type_line(self.shell, step)
        self.shell.sendall(f"{text}\necho end-of-step; echo end-of-step >&2\n".encode())
        # The order of stdout and stderr varies.
        return "".join(sorted(self.read_until(self.shell, "(?s)end-of-step\n.*end-of-step\n").replace("end-of-step\n", "").splitlines(True)))


class PostgresVisit:
    def __init__(self, session: Record) -> None:
        self.session = session
        self.client = self.log_in({})

    def log_in(self, step: Record) -> Any:
        login = self.session | step
        client = psycopg2.connect(host=login["address"], user=login["user"], password=login["password"], database="scratch")
        client.autocommit = True
        return client

    def run_step(self, step: Record) -> str:
        cursor = self.client.cursor()
        try:
            cursor.execute(step["input"])
        except (psycopg2.Error, pymysql.Error) as error:
            return f"ERROR {error}"
        return "\n".join("\t".join(map(str, row)) for row in cursor.fetchall()) if cursor.description else "OK"


class MySQLVisit(PostgresVisit):
    def log_in(self, step: Record) -> Any:
        login = self.session | step
        return pymysql.connect(host=login["address"], user=login["user"], password=login["password"], database="scratch", bind_address=login["source"])


class SMTPVisit:
    def __init__(self, session: Record) -> None:
        self.client = smtplib.SMTP(session["address"], local_hostname="client", timeout=TIMEOUT_SECONDS, source_address=(session["source"], 0))

    def run_step(self, step: Record) -> str:
        code, text = self.client.starttls() if step["input"] == "STARTTLS" else self.client.docmd(step["input"])
        return f"{code} {text.decode()}"


def is_same_answer(command: str, first: str, second: str) -> bool:
    """Ignores the numbers that change on a real server too."""
    pattern = r" *(\d[\d.]*s?|\?) *" if re.search(r"\b(w|ps|uptime|loadavg|ifconfig)\b", command) else r"line \d+|\d+ root root +0 .* proc"
    return re.sub(pattern, "", first) == re.sub(pattern, "", second)


def play_session(session: Record) -> Record:
    """A surprise is a failed expectation, a repeated step whose answer changed, or an error."""
    surprises: list[str] = []
    outputs: list[str] = []
    try:
        visit: Any = {"ssh": SSHVisit, "postgres": PostgresVisit, "mysql": MySQLVisit, "smtp": SMTPVisit}[session["protocol"]](session)
        for step in session["steps"]:
            if step.get("kind") == "login":
                visit.log_in(step).close()
                outputs.append("")
                continue
            outputs.append(visit.run_step(step))
            if not re.search(step.get("expect", ""), outputs[-1]) or "Resource temporarily unavailable" in outputs[-1]:
                surprises.append(f"{step['input']!r} printed {outputs[-1][:200]!r}")
            if "repeats" in step and "compare" not in step and not is_same_answer(step["input"], outputs[step["repeats"]], outputs[-1]):
                surprises.append(f"{step['input']!r} changed")
        visit.client.close()
    except Exception as error:
        surprises.append(f"step {len(outputs)} raised {error!r}")
    return {"replies": outputs, "surprises": surprises}


def main() -> None:
    sessions = json.load(sys.stdin)
    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        json.dump(list(executor.map(play_session, sessions)), sys.stdout)


if __name__ == "__main__":
    main()
