# triage-6: a backtest missed escalations that the recorded rules had hidden

State: fixed

Found by an independent tester (a model), at 5e986ed4.

- **Symptom:** it predicted none, and nothing undecided, for a file that turns `escalate_unsupported` on, and for a background job behind a removed rule.
- **Cause:** only a session that a rule had escalated or limited was replayed, and only for unsupported input. The log had no sign of a refusal without an escalation.
- **Fix:** a proxy logs a session's first such refusal as a `rule_match` with the outcome `suppressed`. A backtest replays those sessions, and computes from the commands whether a job outlasts the close.
- **Cost:** one event for such a session. Sessions that 5e986ed4 recorded with the setting off still look answerable: finding them would mean replaying every session.
- **Test:** `TestBacktestFindsCausesThatTheRecordedRulesHid`.
