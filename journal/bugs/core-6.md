# core-6: busy spliced sessions are evicted as idle

State: fixed

Found by an independent tester (a model), as core-6 (`packet_splice`, at `connection_limit`).

- **Promise:** docs/visits.md, Fairness: only idle clients yield; "Established sessions and their handoffs are never shed".
- **Steps:** fill `connection_limit` with spliced sessions that poll five times a second. Three further clients connect.
- **Effect:** three busy sessions are reset (`sessions_failed_total{cause="evicted"}` is 3). The script gives one source 12 connections only to shorten the three minutes to 16 s.
- **Cause:** `measureIdleTime` (`node/proxy/admission.go`) reads `TCP_INFO` of the socket that the splice has frozen, so the idle time is the age of the splice. The same mistake as core-2.
- **Lab:** `lab up --proxies 1 --cheap modbus=12 --packet-splice`, with both connection limits at 24; the further clients connect after 25 s.
- **Repetitions:** 3 of 3 runs at 5e986ed4, and a run without the trigger passed.
- **Fix:** that of [core-2](core-2.md). A spliced session is idle since its last new byte in either direction. Retransmissions and keepalives are no activity.
- **Tests:** `TestIdleTimeOfASplicedSessionIsNotThatOfItsSocket`, `TestActivityCountsNewDataAndUnansweredSegments`. The tester's script passes.
