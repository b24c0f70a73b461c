"""Plays the SSH sessions of a JSON list on stdin, each from its own source address."""

import concurrent.futures
import json
import socket
import sys
from typing import Any

import paramiko

Record = dict[str, Any]
TIMEOUT_SECONDS = 120
PROMPT_START = b"\x1b[?2004h"


def open_channel(client: paramiko.Transport) -> paramiko.Channel:
    channel = client.open_session()
    channel.settimeout(TIMEOUT_SECONDS)
    channel.set_combine_stderr(True)
    return channel


def read_until(channel: paramiko.Channel, marker: bytes | None) -> None:
    """Reads to the end of the channel if marker is None."""
    output = b""
    while (marker is None or marker not in output) and (data := channel.recv(65536)):
        output += data


def use_terminal(channel: paramiko.Channel, lines: list[str], is_typed: bool) -> None:
    channel.get_pty("xterm", 200, 24)
    channel.invoke_shell()
    read_until(channel, PROMPT_START)
    for line in lines:
        for key in line if is_typed else "":
            channel.sendall(key.encode())
            read_until(channel, key.encode())
        channel.sendall(b"\r" if is_typed else line.encode() + b"\r")
        read_until(channel, PROMPT_START)


def run_step(client: paramiko.Transport, step: Record) -> None:
    if "sftp_put" in step or "sftp_mkdir" in step:
        files = paramiko.SFTPClient.from_transport(client)
        assert files is not None
        if "sftp_mkdir" in step:
            files.mkdir(step["sftp_mkdir"])
        else:
            with files.open(step["sftp_put"], "w") as file:
                file.write(step["content"])
        files.close()
        return
    channel = open_channel(client)
    if "terminal" in step or "typed" in step:
        use_terminal(channel, step.get("terminal") or step["typed"], "typed" in step)
    elif "shell" in step:
        channel.invoke_shell()
        channel.sendall(step["shell"].encode())
    elif "scp_put" in step:
        channel.exec_command("scp -t " + step["scp_put"])
        channel.sendall(f"C0644 {len(step['content'])} a\n{step['content']}\0".encode())
    else:
        channel.exec_command(step["exec"])
    channel.shutdown_write()
    read_until(channel, None)
    channel.close()


def play_session(session: Record) -> None:
    with paramiko.Transport(socket.create_connection((session["address"], 22), TIMEOUT_SECONDS, (session["source"], 0))) as client:
        try:
            client.connect(username=session["user"], password=session["password"])
        except paramiko.AuthenticationException:
            if session["steps"]:
                raise
        for step in session["steps"] or []:
            run_step(client, step)


def main() -> None:
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        list(executor.map(play_session, json.load(sys.stdin)))


if __name__ == "__main__":
    main()
