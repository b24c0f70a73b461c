#!/usr/bin/python3 -B
"""No fault, no escalation: a SET during an overlap is readable once after it, and then gone.

With --control the first two connections do not overlap.
"""
import time

from labkit import IS_CONTROL, begin_visit, get_address
from redis_lab import RedisClient, run_redis_check, run_request


def check_reads() -> tuple[bool, object, object]:
    begin_visit()
    address = get_address("redis")
    first_client = RedisClient(address)
    first_client.send_request("INFO")
    if IS_CONTROL:
        first_client.close()
        time.sleep(1)
    replies = [run_request(address, "SET key value")]
    first_client.close()
    for _ in range(3):
        time.sleep(1)
        replies.append(run_request(address, "GET key"))
    expected = ["+OK", "value", "value", "value"]
    return replies == expected, expected, replies


run_redis_check(check_reads)
