# record2-2: a client that reused its port got no reset when its proxy was lost

State: fixed

Found by an independent tester (a model). 5e986ed4 has it too.

- **Symptom:** neither a greeting nor a reset for up to a minute.
- **Cause:** the client's answer to the switch's challenge reached a proxy with the tuple in TIME_WAIT, which sends no reset.
- **Fix:** before it repeats a challenge, the switch has all proxies that may get the flow destroy such sockets. A first attempt asked only the proxy of the flow's bucket, and failed: after its restart, the lost proxy gets the flow again, and has such a socket too.
- **Cost:** such a client's reset comes with the second challenge, 550 ms later.
- **Test:** `TestLostConnectionThatReusesItsPortsIsReset`.
