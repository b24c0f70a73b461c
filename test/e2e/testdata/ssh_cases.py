"""Runs one Paramiko case. Usage: ssh_cases.py HOST USER PASSWORD CASE [FIRST_COMMAND]"""

import io
import os
import socket
import sys
import time

import paramiko


def run_command(client: paramiko.SSHClient, command: str) -> bytes:
    _, stdout, _ = client.exec_command(command)
    output: bytes = stdout.read()
    assert stdout.channel.recv_exit_status() == 0, command
    return output


def read_until(channel: paramiko.Channel, expected: bytes) -> None:
    output = b""
    while expected not in output:
        data = channel.recv(4096)
        assert data, f"end of output before {expected!r}: {output!r}"
        output += data


def check_handoff(client: paramiko.SSHClient) -> None:
    client.open_sftp().putfo(io.BytesIO(b"factor 91\n"), "/tmp/run")
    assert run_command(client, "chmod +x /tmp/run; /tmp/run") == b"91: 7 13\n"


def check_early_close(client: paramiko.SSHClient) -> None:
    transport = client.get_transport()
    assert transport is not None
    transport.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with client.open_sftp() as sftp:
        sftp.putfo(io.BytesIO(b"factor 91\n"), "/tmp/run")
    for command in "uname -a", "cat", "sleep 600", "echo a; touch /tmp/marker":
        client.exec_command(command)[1].channel.close()
    client.exec_command("id", get_pty=True)[1].channel.close()
    with client.invoke_shell() as channel:
        read_until(channel, b":~# ")
        channel.sendall(b"uname -a\n")
    assert run_command(client, "chmod +x /tmp/run; /tmp/run") == b"91: 7 13\n"


def check_stdin_after_close(client: paramiko.SSHClient) -> None:
    run_command(client, "mkfifo /tmp/size")
    stdin, _, _ = client.exec_command("(while echo; do sleep 0.05; done); wc -c > /tmp/size")
    stdin.write(b"a" * 500_000)
    stdin.close()
    stdin.channel.close()
    assert run_command(client, "timeout 60 cat /tmp/size") == b"500000\n"


def check_oversized_command(client: paramiko.SSHClient) -> None:
    _, stdout, stderr = client.exec_command("echo " + "a" * 250_000)
    assert stderr.read() == b"/bin/bash: Argument list too long\n"
    assert stdout.channel.recv_exit_status() == 1


def check_late_stdin(client: paramiko.SSHClient) -> None:
    stdin, stdout, _ = client.exec_command("bash")
    time.sleep(1)
    assert not stdout.channel.closed
    stdin.write("echo a\n")
    stdin.channel.shutdown_write()
    assert stdout.read() == b"a\n"
    assert stdout.channel.recv_exit_status() == 0


def check_channel_limit(client: paramiko.SSHClient) -> None:
    channels = [client.invoke_shell() for _ in range(10)]
    try:
        client.invoke_shell()
    except paramiko.ChannelException:
        pass
    else:
        raise AssertionError("the eleventh channel was opened")
    for channel in channels:
        channel.sendall(b"echo $((6*7))x\n")
        read_until(channel, b"42x")


def check_resize(client: paramiko.SSHClient) -> None:
    channel = client.invoke_shell(width=80, height=24)
    channel.sendall(b"stty size\n")
    read_until(channel, b"24 80")
    channel.resize_pty(width=120, height=40)
    channel.sendall(b"stty size\n")
    read_until(channel, b"40 120")


def check_keystroke(client: paramiko.SSHClient) -> None:
    channel = client.invoke_shell()
    read_until(channel, b":~# ")
    channel.sendall(b"x")
    assert channel.recv(10) == b"x"


def check_rekey_and_keepalive(client: paramiko.SSHClient) -> None:
    transport = client.get_transport()
    assert transport is not None
    content = os.urandom(300_000)
    sftp = client.open_sftp()
    sftp.putfo(io.BytesIO(content), "/tmp/data")
    transport.renegotiate_keys()
    assert transport.global_request("keepalive@openssh.com") is None
    copy = io.BytesIO()
    sftp.getfo("/tmp/data", copy)
    assert copy.getvalue() == content


def main(host: str, user: str, password: str, case: str, first_command: str = "") -> None:
    with paramiko.SSHClient() as client:
        client.set_missing_host_key_policy(paramiko.AutoAddPolicy())
        client.connect(host, username=user, password=password, look_for_keys=False, allow_agent=False)
        if first_command:
            run_command(client, first_command)
        globals()["check_" + case](client)


if __name__ == "__main__":
    main(*sys.argv[1:])
