"""Prints a count that depends on the server's state, for each line of stdin.

The line "escalate" sends the trigger instead. Usage: counter.py smtp|modbus HOST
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


{"smtp": count_recipients, "modbus": count_in_register}[sys.argv[1]](sys.argv[2])
