#!/usr/bin/python3 -B
"""External decoy for `lab up --attach`. Each reply holds a digest of all requests of its connection.

Ports: 7001 `line`, 7002 `length_prefix`, 7003 `prompt` with Telnet input, 7004 `raw`.
A request is `VERB SIZE PADDING`. The reply has SIZE bytes after the digest; `sleep` first waits SIZE milliseconds.
"""

import hashlib
import socketserver
import struct
import threading
import time

PORTS = {"chainline": 7001, "chainframe": 7002, "chainprompt": 7003, "raw": 7004}
PROMPT = b"chain> "


def compute_reply(digest: bytes, request: bytes) -> tuple[bytes, bytes]:
    """Returns the next digest and the unframed reply."""
    digest = hashlib.sha256(digest + request).hexdigest()[:16].encode()
    size = int(request.split(b" ", 2)[1])
    return digest, digest + hashlib.shake_128(digest).hexdigest(size // 2).encode()


def frame_message(protocol: str, payload: bytes, is_reply: bool) -> bytes:
    if protocol == "chainframe":
        return struct.pack(">I", len(payload)) + payload
    return payload + b"\r\n" + (PROMPT if is_reply and protocol == "chainprompt" else b"")


class Handler(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True

    def read_request(self, protocol: str) -> bytes:
        if protocol != "chainframe":
            line = self.rfile.readline()
            return line.rstrip(b"\r\n") if line.endswith(b"\n") else b""
        header = self.rfile.read(4)
        return self.rfile.read(struct.unpack(">I", header)[0]) if len(header) == 4 else b""

    def handle(self) -> None:
        protocol = next(name for name, port in PORTS.items() if port == self.request.getsockname()[1])
        digest = b""
        try:
            if protocol == "chainprompt":
                self.wfile.write(PROMPT)
            while request := self.read_request(protocol):
                if request.startswith(b"sleep "):
                    time.sleep(int(request.split()[1]) / 1000)
                digest, reply = compute_reply(digest, request)
                self.wfile.write(frame_message(protocol, reply, True))
                if request.startswith(b"quit "):
                    return
        except OSError:
            pass


class Server(socketserver.ThreadingTCPServer):
    allow_reuse_address, request_queue_size, daemon_threads = True, 512, True


if __name__ == "__main__":
    for listen_port in PORTS.values():
        threading.Thread(target=Server(("", listen_port), Handler).serve_forever).start()
    threading.Event().wait()
