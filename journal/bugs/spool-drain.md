# spool-drain: an agent counted as drained while only it had some events

State: fixed

Found by a review of the code (a model).

- **Symptom:** `drain AGENT --wait` returned while the agent could not reach the capture nodes. Its documented removal then lost the events in `spool.db`.
- **Cause:** the command counted only leases and visits.
- **Fix:** it also waits until `spool_bytes` is 0, and prints that size.
- **Cost:** such a drain lasts until two capture machines accept the events.
- **Test:** `TestDrainOfAnAgentWaitsForItsSpool`.
