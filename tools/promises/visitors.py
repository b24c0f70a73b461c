"""Returning visits, which write each operation to a journal."""
import argparse
import itertools
import json
import os
import random
import time
from multiprocessing.synchronize import Event
from typing import Any, Callable

from clients import CLIENT_TYPES, ResourceError, WrongReply
from history import Entry
from lab import Lab, map_concurrently

SHELL_KINDS = ["exec", "terminal", "stdin", "telnet"]
VISIT_TYPES = [SHELL_KINDS] * 4 + [
    ["postgres"],
    ["mysql"],
    SHELL_KINDS + ["postgres", "mysql"],
    SHELL_KINDS + ["postgres", "mysql"],
    ["modbus"],
    ["modbus"],
    ["s7comm"],
    ["smtp"],
]
PAUSE_SETS: list[list[float]] = [[0, 0.2, 1], [0, 1, 3, 8], [1, 6, 15]]
VALUE_LIMIT, VISIT_LIMIT = 99, 100
# In seconds. An older visit may have reached return_ttl.
FINAL_READ_AGE, FINAL_READ_TIMEOUT = 420, 90


class Journal:
    def __init__(self, path: str) -> None:
        self.descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def add_entry(self, **fields: object) -> None:
        os.write(self.descriptor, (json.dumps(fields) + "\n").encode())


class Visit:
    def __init__(self, journal: Journal, source: str, address: str, kinds: list[str], generator: random.Random) -> None:
        self.journal, self.source, self.address, self.kinds, self.generator = journal, source, address, kinds, generator
        self.values, self.connection_numbers = itertools.count(1), itertools.count(1)
        self.prepared_states: set[str | None] = set()
        self.uploads: list[int] = []
        self.escalation_probability, self.failure_count, self.served_time, self.last_value = generator.choice([0, 0, 0.02, 0.3]), 0, 0.0, 0

    def record_operation(self, context: Entry, operation: str, function: Callable[[], Any], value: int | None = None) -> tuple[str, Any]:
        """Returns the outcome and the result of function."""
        start_time, outcome = time.time(), "ok"
        result: Any = None
        try:
            result = function()
        except ResourceError as error:
            outcome, result = "refused", str(error)
        except WrongReply as error:
            outcome, result = "wrong", str(error)
        except Exception as error:
            outcome, result = "timeout" if time.time() - start_time > 65 else "closed", repr(error)[:200]
        if operation == "connect" and outcome == "ok":
            context["port"] = result.port
        self.journal.add_entry(
            **context,
            operation=operation,
            value=value,
            start=start_time,
            end=time.time(),
            outcome=outcome,
            result=getattr(result, "host_key", None) if operation == "connect" and outcome == "ok" else result,
        )
        if outcome == "ok" and operation in ("read", "append"):
            self.failure_count, self.served_time = 0, time.time()
        return outcome, result

    def select_operation(self, client: Any) -> tuple[str, Callable[[], object], int | None]:
        draw = self.generator.random()
        if self.generator.random() < self.escalation_probability:
            return "escalate", client.escalate, None
        if draw < 0.5 and self.last_value < VALUE_LIMIT - 2:
            value = self.last_value = next(self.values)
            if draw < 0.1 and hasattr(client, "append_in_transaction"):
                return "append" if draw < 0.06 else "rollback", lambda: client.append_in_transaction(value, draw < 0.06), value
            if draw < 0.03 and hasattr(client, "upload_file"):
                return "upload", lambda: client.upload_file(value), value
            return "append", lambda: client.append_value(value), value
        if draw < 0.54 and self.uploads and hasattr(client, "check_upload"):
            value = self.generator.choice(self.uploads)
            return "download", lambda: client.check_upload(value), value
        if draw < 0.75 and client.state_name:
            return "read", client.read_values, None
        if draw < 0.82:
            return "vote", client.send_risky_input, None
        return ("identity", client.read_identity, None) if draw < 0.86 else ("session", client.check_session, None)

    def run_connection(self, kind: str, operation_count: int, is_final: bool = False) -> bool:
        state_name = CLIENT_TYPES[kind].state_name
        context = {
            "source": self.source,
            "address": self.address,
            "kind": kind,
            "state": state_name,
            "connection": next(self.connection_numbers),
            "is_final": is_final,
        }
        self.failure_count += 1
        outcome, client = self.record_operation(context, "connect", lambda: CLIENT_TYPES[kind](self.source, self.address))
        if outcome != "ok":
            return False
        if state_name not in self.prepared_states:
            if (outcome := self.record_operation(context, "prepare", client.prepare_state)[0]) == "ok":
                self.prepared_states.add(state_name)
        if outcome == "ok" and state_name:
            outcome = self.record_operation(context, "read", client.read_values)[0]
        think_time = self.generator.choice([0.02, 0.1, 0.3, 0.6])
        for _ in range(operation_count if state_name in self.prepared_states else 0):
            if outcome not in ("ok", "refused"):
                break
            time.sleep(self.generator.uniform(3, 9) if self.generator.random() < 0.01 else self.generator.uniform(0, 2 * think_time))
            operation, function, value = self.select_operation(client)
            outcome = self.record_operation(context, operation, function, value)[0]
            if operation == "upload" and outcome == "ok" and value:
                self.uploads.append(value)
        is_reset = kind in ("telnet", "mysql", "modbus", "s7comm") and self.generator.random() < 0.2
        self.record_operation(context, "reset" if is_reset else "close", client.reset_connection if is_reset else client.close)
        return outcome == "ok"

    def run_round(self, pair_probability: float) -> None:
        def run_random_connection(delay: float) -> None:
            time.sleep(delay)
            self.run_connection(self.generator.choice(self.kinds), self.generator.choice([1, 3, 8, 20]))

        has_pair = (
            len(self.prepared_states) == len({CLIENT_TYPES[kind].state_name for kind in self.kinds}) and self.generator.random() < pair_probability
        )
        map_concurrently(run_random_connection, [0, self.generator.uniform(0, 1)] if has_pair else [0])

    def read_all_states(self, deadline: float) -> None:
        """Tries each state twice, and until deadline, so that only a lasting refusal counts as a loss."""
        for kind in sorted("exec" if name == "file" else name for name in self.prepared_states if name):
            for attempt_count in itertools.count(1):
                if self.run_connection(kind, 0, True):
                    break
                if attempt_count >= 2 and time.time() > deadline:
                    return
                time.sleep(1)


def run_visitor(lab: Lab, options: argparse.Namespace, journal: Journal, visitor_index: int, stop_event: Event) -> None:
    generator, visits = random.Random(options.seed * 10000 + visitor_index), []
    time.sleep(generator.uniform(0, 5))
    for visit_index in range(1, VISIT_LIMIT):
        if stop_event.is_set():
            break
        kinds = generator.choice(VISIT_TYPES)
        is_ipv6 = visitor_index < options.ipv6_visitors
        address = generator.choice(lab.list_addresses(kinds[0] if kinds[0] in ("modbus", "s7comm") else "ssh", "address6" if is_ipv6 else "address"))
        visit = Visit(journal, ("2001:db8:a::{}:{}" if is_ipv6 else "198.18.{}.{}").format(visitor_index + 1, visit_index), address, kinds, generator)
        visits.append(visit)
        pair_probability, pauses = generator.choice([0, 0, 0.3]), generator.choice(PAUSE_SETS)
        for _ in range(generator.choice([1, 2, 5, 12])):
            visit.run_round(pair_probability)
            if stop_event.wait(generator.choice(pauses)) or visit.failure_count >= 3 or visit.last_value >= VALUE_LIMIT - 2:
                break
    deadline = time.time() + FINAL_READ_TIMEOUT
    for visit in visits:
        if time.time() - visit.served_time < FINAL_READ_AGE:
            visit.read_all_states(deadline)


def run_worker(lab: Lab, options: argparse.Namespace, worker_index: int, stop_event: Event) -> None:
    journal = Journal(os.path.join(options.output_directory, f"operations-{worker_index}.jsonl"))
    map_concurrently(lambda index: run_visitor(lab, options, journal, index, stop_event), range(worker_index, options.visitors, options.workers))
