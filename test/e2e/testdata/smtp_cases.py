"""Sends pipelined and split commands and a mail. Usage: smtp_cases.py HOST RECIPIENT < MESSAGE"""

import smtplib
import ssl
import sys


def main(host: str, recipient: str) -> None:
    context = ssl.create_default_context()
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    with smtplib.SMTP(host, local_hostname="client.example.test") as client:
        client.ehlo()
        client.send(f"MAIL FROM:<a@example.test>\r\nRCPT TO:<{recipient}>\r\nRSET\r\nNO")
        assert [client.getreply()[0] for _ in range(3)] == [250] * 3
        client.send("OP\r\n")
        assert client.getreply()[0] == 250
        client.starttls(context=context)
        assert client.sendmail("a@example.test", "postmaster@example.test", sys.stdin.buffer.read()) == {}


if __name__ == "__main__":
    main(*sys.argv[1:])
