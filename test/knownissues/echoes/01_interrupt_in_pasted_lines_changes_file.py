#!/usr/bin/python3 -B
"""During a drain, Ctrl-C interrupts the first of two pasted lines. The emulator skips the second, and a replay runs it.

With --control, a semicolon joins the commands.
"""
import handoff_lab as lab


def exchange_keys(channel: lab.paramiko.Channel, keys: str, expected_suffix: bytes = b"# ") -> bytes:
    channel.sendall(keys.encode())
    output = b""
    while not output.endswith(expected_suffix):
        if not (data := channel.recv(4096)):
            raise lab.SetupError(f"the terminal closed after {output!r}")
        output += data
    return output


def check_file(is_control: bool) -> tuple[bool, str, str]:
    separator = "; " if is_control else "\n"
    lab.drain_full_hosts()
    with lab.open_connection() as transport:
        channel = transport.open_session()
        channel.settimeout(30)
        channel.get_pty("xterm")
        channel.invoke_shell()
        exchange_keys(channel, "")
        exchange_keys(channel, "echo value > f\r")
        exchange_keys(channel, f"\x1b[200~echo $((6*7)); sleep 9{separator}rm f\x1b[201~\r", b"42\r\n")
        exchange_keys(channel, "\x03")
        expected = "value\n" if b"value" in exchange_keys(channel, "cat f\r") else ""
    lab.drain_full_hosts("--undo")
    actual = lab.run_command(lab.open_connection(transport.source), "cat f")[0]
    return actual == expected, repr(expected), repr(actual)


lab.run_scenario(check_file)
