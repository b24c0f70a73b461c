"""Types on an emulator during a drain, and compares the file f at the next login."""
import base64
import re
import time

import paramiko

import handoff_lab as lab


def check_next_login(terminal_type: str, inputs: list[str]) -> tuple[bool, str, str]:
    lab.drain_full_hosts()
    transport = lab.open_connection()
    terminal = lab.Terminal(transport, terminal_type, 80)
    terminal.run_line("echo first > f")
    for keys in inputs:
        terminal.channel.sendall(keys.encode())
        time.sleep(0.3)  # Each element is a separate input.
    time.sleep(2)  # The next line is not typed ahead.
    terminal.channel.sendall(b"echo last >> f; echo content:$(base64 -w0 f)\r")
    terminal.channel.settimeout(30)
    output = b""
    while not (match := re.search(rb"content:([\w+/=]+)\r", output)):
        chunk = terminal.channel.recv(1 << 20)
        if not chunk:
            raise lab.SetupError(f"the terminal closed after {output!r}")
        output += chunk
    expected = base64.b64decode(match[1]).decode("latin-1")
    transport.close()
    lab.drain_full_hosts("--undo")
    try:
        actual = lab.run_command(lab.open_connection(transport.source), "cat f")[0]
    except (paramiko.SSHException, EOFError, OSError) as error:
        actual = repr(error)
    return actual == expected, ascii(expected), ascii(actual)
