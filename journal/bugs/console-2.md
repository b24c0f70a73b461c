# console-2: a dead switch process was shown as a certain outage

State: fixed

Found by an independent tester (a model), as console-2. All logins still worked.

- **Cause:** Proxies are not ready without a switch's probes, and that took precedence.
- **Fix:** While no switch answers, running proxies give "may not be served".
- **Cost:** None.
- **Test:** `TestDeadSwitchProcessIsNoCertainOutage`.
