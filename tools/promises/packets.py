"""Reads the packet capture of the attacker's interface."""
import collections
import socket
import struct
from dataclasses import dataclass, field

SYN, RESET, ACK = 0x02, 0x04, 0x10


@dataclass
class Flow:
    """Offsets count from the client's first byte, and times are Unix nanoseconds."""

    initial_sequence: int
    sent: bytearray = field(default_factory=bytearray)
    acknowledgements: list[tuple[int, int]] = field(default_factory=list)  # offset and time
    sacks: list[tuple[int, int, int]] = field(default_factory=list)  # left edge, right edge and time
    outputs: list[tuple[bytes, int]] = field(default_factory=list)  # of plaintext protocols, with their times
    replies: dict[int, bytes] = field(default_factory=dict)  # the first bytes at each sequence number
    has_conflict: bool = False
    has_reused_port: bool = False


def load_flows(path: str) -> tuple[dict[str, Flow], collections.Counter[str]]:
    """Returns the flows by the client's address, and the packets that reached the attacker but belong to none."""
    flows: dict[str, Flow] = {}
    strangers: collections.Counter[str] = collections.Counter()
    with open(path, "rb") as file:
        file.read(24)
        while len(header := file.read(16)) == 16:
            seconds, nanoseconds, size, _ = struct.unpack("<IIII", header)
            packet = file.read(size)[14:]
            if packet[0] >> 4 == 6:
                source, destination = (f"[{socket.inet_ntop(socket.AF_INET6, packet[offset:offset + 16])}]" for offset in (8, 24))
                protocol, segment = packet[6], packet[40:]
            else:
                source, destination = socket.inet_ntoa(packet[12:16]), socket.inet_ntoa(packet[16:20])
                protocol, segment = packet[9], packet[4 * (packet[0] & 15) : struct.unpack_from(">H", packet, 2)[0] or None]
            is_outgoing = source.startswith(("198.", "[2001:db8:a::"))
            if protocol != 6 or len(segment) < 20:
                strangers[f"{source} protocol {protocol}"] += not is_outgoing and not (protocol == 1 and source.startswith("10.202."))
                continue
            source_port, destination_port, sequence, acknowledged, header_size, flags = struct.unpack_from(">HHIIBB", segment)
            key, payload = f"{source}:{source_port}" if is_outgoing else f"{destination}:{destination_port}", segment[4 * (header_size >> 4) :]
            if is_outgoing and flags & SYN:
                flows.setdefault(key, Flow(sequence)).has_reused_port |= flows[key].initial_sequence != sequence
            if (flow := flows.get(key)) is None:
                strangers[source] += not is_outgoing
            elif flow.has_reused_port or flags & (SYN | RESET):
                continue
            elif is_outgoing:
                if payload and (offset := (sequence - flow.initial_sequence - 1) % (1 << 32)) <= len(flow.sent):
                    flow.sent[offset : offset + len(payload)] = payload
            else:
                count = (acknowledged - flow.initial_sequence - 1) % (1 << 32)
                if (
                    flags & ACK
                    and count <= len(flow.sent) + 1
                    and min(count, len(flow.sent)) > (flow.acknowledgements[-1][0] if flow.acknowledgements else 0)
                ):
                    flow.acknowledgements.append((min(count, len(flow.sent)), seconds * 10**9 + nanoseconds))
                options, index = segment[20 : 4 * (header_size >> 4)], 0
                while index + 1 < len(options) and options[index]:
                    if options[index] == 5:
                        for left, right in struct.iter_unpack(">II", options[index + 2 : index + options[index + 1]]):
                            flow.sacks.append(
                                (
                                    (left - flow.initial_sequence - 1) % (1 << 32),
                                    (right - flow.initial_sequence - 1) % (1 << 32),
                                    seconds * 10**9 + nanoseconds,
                                )
                            )
                    index += 1 if options[index] == 1 else max(options[index + 1], 2)
                if payload and source_port in (502, 102, 25) and sequence not in flow.replies:
                    flow.outputs.append((payload, seconds * 10**9 + nanoseconds))
                if payload:
                    previous = flow.replies.setdefault(sequence, payload[:64])
                    flow.has_conflict |= previous[: len(payload)] != payload[: len(previous)]
    return flows, +strangers
