# drain-download-1: a stalled download ended after a drain had moved it

State: fixed

- **Found by:** `TestDrainMovesEverySession/nfqueue`, once, in CI of 873b385 at a load average near 100 on 32 cores.
- **Symptom:** the client of `factor 91; seq 2000000` was not reading. Its session ended about 25 ms after its second move, and the client printed 65,532 of 14,888,896 bytes.
- **Cause:** a former owner closes its socket with a linger time of 0. The eBPF gate dropped the resulting reset, but the NFQUEUE gate relied on the switch for that. A successor waits only
  100 ms for the other switches once one has answered its claim. A slower switch still forwarded the former owner's segments, so the client got the reset.
  An idle session learns of that only from the window probe of a move. The failed run logged no close reason.
- **Reproduction:** stalled downloads went through drains with NFQUEUE and two switches, while random nodes were paused for 50 to 600 ms. Before the fix, 14 of 20 ended with about 64 kB
  in 10 drains. Those that were examined closed 15 to 27 ms after a move. After it, none of 48 did in 24 drains.
- **Fix:** the gate discards all segments of an abandoned flow, with either filter.
- **Other cases of its kind, found by reading:**
  - The reset of a socket whose restore had failed was kept for the next attempt, which has the same sequence numbers. A restored flow now inherits no segment.
  - A switch passed a reset without a socket if its question for the flow's owner had timed out, also after its own stall. It now needs the answer of each proxy that replies to probes.
- **Wrong guesses:** a failure of `resumeLease`, and output that the decoy had not kept. About 20 plain reruns showed nothing, since both switches answered in time.
- **Tests:** `TestFormerOwnerSendsNoResetThroughASlowSwitch`, which lost both sessions before the fix, `TestAbandonedFlowSendsNoReset` and `TestRestoredFlowDoesNotInheritAReset`.
