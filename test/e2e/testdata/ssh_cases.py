"""Runs Paramiko cases. Usage: ssh_cases.py HOST USER PASSWORD CASE,... [FIRST_COMMAND]"""

import io
import os
import socket
import struct
import sys
import threading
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


def start_command(client: paramiko.SSHClient, command: str, has_terminal: bool = False) -> paramiko.Channel:
    transport = client.get_transport()
    assert transport is not None
    channel = transport.open_session()
    channel.settimeout(60)
    if has_terminal:
        channel.get_pty()
    channel.exec_command(command)
    return channel


def expect_output(channel: paramiko.Channel, expected: bytes) -> None:
    output = b"".join(iter(lambda: channel.recv(1 << 20), b""))
    assert output == expected, f"{len(output)} bytes {output[:40]!r}, expected {len(expected)} bytes {expected[:40]!r}"
    assert channel.recv_exit_status() == 0


def fill_input_window(client: paramiko.SSHClient, channel: paramiko.Channel, data: bytes) -> None:
    """Sends data in the background. Returns once the window has stayed closed during five other commands."""

    def send_data() -> None:
        for offset in range(0, len(data), 30_000):
            channel.sendall(data[offset : offset + 30_000])
        channel.shutdown_write()

    sender = threading.Thread(target=send_data, daemon=True)
    sender.start()
    closed_count = 0
    while closed_count < 5:
        assert sender.is_alive(), f"the server took all {len(data)} bytes"
        expect_output(start_command(client, "echo other"), b"other\n")
        closed_count = 0 if channel.send_ready() else closed_count + 1


def check_unread_output(client: paramiko.SSHClient) -> None:
    size = 24 << 20
    channels = [start_command(client, f"head -c {size} /dev/zero") for _ in range(3)]
    for channel in channels:
        expect_output(channel, bytes(size))


def check_handoff_after_unread_output(client: paramiko.SSHClient, copy_count: int = 14, next_command: str = "") -> None:
    content = (b"x" * 99 + b"\n") * 9000
    client.open_sftp().putfo(io.BytesIO(content), "/tmp/data")
    channel = start_command(client, "cat" + " /tmp/data" * copy_count + next_command)
    while len(channel.in_buffer) < channel.in_window_size:
        run_command(client, "true")
    for _ in range(30):
        run_command(client, "cat /tmp/done; true")
    expect_output(channel, content * copy_count)
    assert run_command(client, "factor 91") == b"91: 7 13\n"


def check_handoff_after_a_blocked_write(client: paramiko.SSHClient) -> None:
    check_handoff_after_unread_output(client, 4, "; echo > /tmp/done")


def check_handoff_after_truncated_output(client: paramiko.SSHClient) -> None:
    client.open_sftp().putfo(io.BytesIO((b"x" * 99 + b"\n") * 9000), "/tmp/data")
    with start_command(client, "cat /tmp/data;" * 8) as channel:
        channel.recv(1)
    while channel.transport._channels.get(channel.chanid):  # The server has not answered the close.
        run_command(client, "true")
    assert run_command(client, "factor 91") == b"91: 7 13\n"


def check_unread_pipe(client: paramiko.SSHClient) -> None:
    channel, data = start_command(client, "cat"), os.urandom(24 << 20)
    fill_input_window(client, channel, data)
    expect_output(channel, data)


def check_unread_terminal_input(client: paramiko.SSHClient) -> None:
    size = 16 << 20
    channel = start_command(client, f"mkfifo /tmp/go; stty raw -echo; echo ready; read < /tmp/go; head -c {size} | wc -c", has_terminal=True)
    read_until(channel, b"ready\n")
    fill_input_window(client, channel, b"a" * size)
    expect_output(start_command(client, "echo > /tmp/go"), b"")
    expect_output(channel, b"%d\n" % size)


def check_unread_download(client: paramiko.SSHClient) -> None:
    """The requests exceed the limit of a session's open exchanges."""
    content, request_count = os.urandom(32768), 1000
    sftp = client.open_sftp()
    sftp.putfo(io.BytesIO(content), "/tmp/data")
    with sftp.open("/tmp/data") as file:
        request = struct.pack(">BII", paramiko.sftp.CMD_READ, 1, len(file.handle)) + file.handle + struct.pack(">QI", 0, len(content))
        sftp.sock.settimeout(60)
        sftp.sock.sendall((struct.pack(">I", len(request)) + request) * request_count)
        while len(sftp.sock.in_buffer) < sftp.sock.in_window_size // 2:
            run_command(client, "true")
        for _ in range(30):  # The download blocks meanwhile.
            run_command(client, "true")
        expect_output(start_command(client, "echo other"), b"other\n")
        replies = sftp.sock.makefile("rb")
        for _ in range(request_count):
            assert replies.read(13 + len(content))[13:] == content


def check_many_unread_inputs(client: paramiko.SSHClient) -> None:
    """The connections share a machine, on which 72 closed channels have unread input."""
    size, others = 200_000, [connect_client(*sys.argv[1:4]) for _ in range(8)]
    run_command(client, "mkfifo /tmp/sizes")
    lock = start_command(client, "exec 3<> /tmp/sizes; flock /tmp/lock -c 'echo locked; read line'; head -72 <&3")
    read_until(lock, b"locked\n")
    for other in others:
        for _ in range(9):
            with start_command(other, "(while echo; do sleep 0.2; done); echo >> /tmp/closed; flock /tmp/lock wc -c > /tmp/sizes") as channel:
                channel.sendall(bytes(size))
    expect_output(start_command(client, "touch /tmp/closed; until [ $(wc -l < /tmp/closed) = 72 ]; do sleep 0.1; done"), b"")
    lock.sendall(b"\n")
    expect_output(lock, b"%d\n" % size * 72)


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


def connect_client(host: str, user: str, password: str) -> paramiko.SSHClient:
    client = paramiko.SSHClient()
    client.set_missing_host_key_policy(paramiko.AutoAddPolicy())
    client.connect(host, username=user, password=password, look_for_keys=False, allow_agent=False)
    return client


def main(host: str, user: str, password: str, cases: str, first_command: str = "") -> None:
    with connect_client(host, user, password) as client:
        if first_command:
            run_command(client, first_command)
        for case in cases.split(","):
            globals()["check_" + case](client)


if __name__ == "__main__":
    main(*sys.argv[1:])
