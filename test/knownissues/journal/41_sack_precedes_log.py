#!/usr/bin/python3 -B
"""A SACK block acknowledges bytes that are on no capture node.

The upstream router drops the segment of one SMTP command, and passes that of the next.
With --control, it drops nothing.
"""
import socket
import struct

from journallab import SOURCE, Verdict, block_packets, find_holders, run_small_scenario
from labharness import IS_CONTROL, Lab, SMTPClient

MARKER = "sacked-marker"
FIRST_LINE, SECOND_LINE = b"NOOP " + b"x" * 600 + b"\r\n", f"NOOP {MARKER}\r\n".encode()
ETH_P_IP, SACK_KIND = 0x0800, 5


def read_acknowledgements(sniffer: socket.socket) -> list[int]:
    """Returns the cumulative ACK and the right SACK edges of the next received TCP segment."""
    while (packet := sniffer.recv(65536))[9] != socket.IPPROTO_TCP:
        pass
    segment = packet[(packet[0] & 15) * 4:]
    numbers, options = [int.from_bytes(segment[8:12], "big")], segment[20:(segment[12] >> 4) * 4]
    while options and options[0] != 0:
        size = 1 if options[0] == 1 else options[1]
        if options[0] == SACK_KIND:
            numbers += [right for _, right in struct.iter_unpack(">II", options[2:size])]
        options = options[size:]
    return numbers


def check_acknowledgement(lab: Lab) -> Verdict:
    sniffer = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_IP))
    sniffer.settimeout(10)
    client = SMTPClient(lab.get_target("smtp"), SOURCE)
    end_number = (read_acknowledgements(sniffer)[0] + len(FIRST_LINE + SECOND_LINE)) % 2**32
    if not IS_CONTROL:
        block_packets(lab, "internet", "forward", "tcp dport 25 ip length > 600 drop")
    client.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    client.socket.send(FIRST_LINE, socket.MSG_EOR)  # MSG_EOR prevents coalescing.
    client.socket.send(SECOND_LINE)
    expected = "at least 2 copies of acknowledged bytes"
    try:
        while end_number not in (numbers := read_acknowledgements(sniffer)):
            pass
    except TimeoutError:
        if IS_CONTROL:
            raise
        return True, expected, "no acknowledgement"
    copy_count = len(find_holders(lab, MARKER))
    return copy_count >= 2, expected, f"{copy_count} copies at the {'ACK' if numbers[0] == end_number else 'SACK'}"


run_small_scenario(check_acknowledgement, "smtp")
