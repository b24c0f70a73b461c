"""Clients whose input is easy to lose. Usage: evidence_cases.py CASE ADDRESS ARGUMENT..."""
import email.message
import os
import smtplib
import socket
import ssl
import sys

import paramiko

case, address, *arguments = sys.argv[1:]
context = ssl._create_unverified_context()


def send_and_close(connection, data):
    connection.sendall(os.fsencode(data))
    connection.shutdown(socket.SHUT_WR)
    try:
        while connection.recv(65536):
            pass
    except ConnectionResetError:
        pass


def send_raw(port, data):
    send_and_close(socket.create_connection((address, int(port))), data)


def send_in_smtp_tls(data):
    client = smtplib.SMTP(address, local_hostname="client.example.test")
    client.starttls(context=context)
    client.noop()
    send_and_close(client.sock, data)


def send_in_postgres_tls(data):
    connection = socket.create_connection((address, 5432))
    connection.sendall(bytes.fromhex("0000000804d2162f"))
    connection.recv(1)
    send_and_close(context.wrap_socket(connection), data)


def send_to_shell(user, password, has_terminal, data):
    transport = paramiko.Transport(address)
    transport.connect(username=user, password=password)
    channel = transport.open_session()
    if has_terminal:
        channel.get_pty()
    channel.invoke_shell()
    channel.sendall(data)
    transport.global_request("keepalive@openssh.com")
    echo = b""
    while has_terminal and data.encode() not in echo:
        echo += channel.recv(65536)
    transport.close()


def send_mail(text):
    message = email.message.EmailMessage()
    message["Subject"] = "Überweisung"
    message.set_content(text, cte="base64")
    with smtplib.SMTP(address, local_hostname="client.example.test") as client:
        client.send_message(message, "a@example.test", "postmaster@example.test")


globals()[case](*arguments)
