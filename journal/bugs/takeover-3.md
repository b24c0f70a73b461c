# takeover-3: a client hangs if the successor dies before its claim

State: fixed

- **Found by:** a model, with a paused proxy and a standby that was killed during the takeover.
- **Cause:** the flow still named the former owner, which dropped its socket without a packet 5 s later. No event made a switch compare its flows after that, so a client that only read got no reset.
- **Fix:** a proxy that drops a session asks the switches to reconcile, at most once a second. The session still ends.
- **Test:** `TestClientsAreResetIfTheSuccessorDiesBeforeItsClaim`. Without the fix, its reads time out after 40 s.
