"""Prints a count that depends on the server's state, for each line of stdin.

The line "escalate" sends the trigger instead. Usage: counter.py smtp|modbus HOST, or counter.py telnet HOST USER PASSWORD,
which types each line into a shell and prints its output instead.
"""

import smtplib
import socket
import struct
import sys

sys.tracebacklimit = 0


def count_recipients(host):
    client = smtplib.SMTP(host, local_hostname="client.example.test")
    client.starttls()
    client.ehlo()
    client.mail("a@example.test")
    count = 0
    for line in sys.stdin:
        if line == "escalate\n":
            client.docmd("NOOP trigger")
        elif line.strip():
            count += client.rcpt("postmaster@example.test")[0] == 250
            print(count, "smtp", flush=True)


def count_in_register(host):
    connection = socket.create_connection((host, 502))

    def exchange_pdu(pdu):
        connection.sendall(struct.pack(">HHHB", 1, 0, len(pdu) + 1, 1) + pdu)
        return connection.recv(256)

    for line in sys.stdin:
        if line == "escalate\n":
            exchange_pdu(bytes.fromhex("10 0005 0001 02 0001"))
        elif line.strip():
            count = int.from_bytes(exchange_pdu(bytes.fromhex("03 0000 0001"))[-2:], "big") + 1
            exchange_pdu(bytes.fromhex("06 0000") + count.to_bytes(2, "big"))
            print(count, "modbus", flush=True)


def relay_to_shell(host: str, user: str, password: str) -> None:
    connection = socket.create_connection((host, 23))

    def enter_line(line: str) -> bytes:
        connection.sendall(line.encode() + b"\r\n")
        reply = b""
        while not reply.endswith(b":~# "):
            piece = connection.recv(4096)
            if not piece:
                raise EOFError(reply)
            reply += piece
        return reply

    enter_line(f"{user}\r\n{password}")
    for line in sys.stdin:
        for output in enter_line(line.rstrip("\n")).split(b"\r\n")[1:-1]:
            print(output.decode(), flush=True)


{"smtp": count_recipients, "modbus": count_in_register, "telnet": relay_to_shell}[sys.argv[1]](*sys.argv[2:])
