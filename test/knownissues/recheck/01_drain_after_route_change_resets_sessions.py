#!/usr/bin/python3 -B
"""Drains a proxy with busy sessions shortly after their route has changed. --control keeps the route."""
import random
import threading
import time

from labharness import IS_CONTROL, Lab, SMTPClient, run_scenario


def check_sessions(lab: Lab) -> tuple[bool, str, str]:
    failures: list[str] = []
    for round_index in range(8):
        lab.route_through_switch(2)
        lab.run_command("drain", "proxy-2")
        clients, stop_event = [SMTPClient(lab.get_target("smtp"), f"198.18.{round_index + 1}.{index + 1}") for index in range(150)], threading.Event()

        def send_commands(client: SMTPClient) -> None:
            interval = random.choice([0.1, 0.5, 2])
            while not stop_event.wait(random.uniform(0.05, interval)):
                if not (reply := client.try_command("NOOP", 8)).startswith("250"):
                    return failures.append(f"round {round_index}: {reply}")

        threads = [threading.Thread(target=send_commands, args=(client,)) for client in clients]
        for thread in threads:
            thread.start()
        lab.run_command("drain", "proxy-2", "--undo")
        if not IS_CONTROL:
            lab.route_through_switch(1)
        time.sleep(round_index % 4 * 0.35)
        lab.run_command("drain", "proxy-1", "--wait")
        time.sleep(0.5)
        stop_event.set()
        for thread, client in zip(threads, clients):
            thread.join()
            client.close()
        lab.run_command("drain", "proxy-1", "--undo")
    return not failures, "1200 sessions continue", f"{len(failures)} got {set(failures)}"


run_scenario(check_sessions, "--cheap", "smtp=1", "--full", "1", "--switches", "2", "--proxies", "2")
