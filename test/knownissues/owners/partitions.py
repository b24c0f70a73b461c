"""Partial partitions between a lab's namespaces, and SMTP clients that number their commands."""

import random
import re
import threading

from labharness import Lab, SMTPClient


def block_address(lab: Lab, node_name: str, peer_name: str, verdict: str = "drop") -> None:
    """Applies verdict to all packets from peer_name that arrive in the namespace of node_name."""
    lab.run_in_namespace(node_name, "nft", "add table ip partition; add chain ip partition input { type filter hook input priority 0; };"
                         f"add rule ip partition input ip saddr {lab.get_node(peer_name)['address']} {verdict}")


def remove_blocks(lab: Lab, node_name: str) -> None:
    lab.run_in_namespace(node_name, "nft", "delete table ip partition")


class NumberingClient(SMTPClient):
    answered_count = 0
    failure = ""

    def send_next(self, timeout: float = 12) -> None:
        if not self.failure:
            # Postfix limits consecutive NOOP commands, so answered_count must stay below 100.
            reply = self.try_command(f"NOOP marker-{self.answered_count}", timeout)
            if reply == "250 2.0.0 Ok":
                self.answered_count += 1
            else:
                self.failure = reply

    def send_until(self, stop_event: threading.Event) -> None:
        while not stop_event.wait(random.uniform(0.2, 0.6)):
            self.send_next()

    def list_missing(self, transcript: str) -> set[int]:
        return set(range(self.answered_count)) - {int(number) for number in re.findall(r"> NOOP marker-(\d+)", transcript)}


def connect_clients(lab: Lab, count: int) -> list[NumberingClient]:
    return [NumberingClient(lab.get_target("smtp"), f"198.18.1.{index + 1}") for index in range(count)]


def start_senders(clients: list[NumberingClient], stop_event: threading.Event) -> list[threading.Thread]:
    threads = [threading.Thread(target=client.send_until, args=(stop_event,)) for client in clients]
    for thread in threads:
        thread.start()
    return threads
