# connectors-5: a handoff loses a generic request that its framing has not ended

State: fixed, apart from the case under "Left"

- **Found by** an independent tester (a model), as connectors-5.
- **Symptom:** with `request: {type: line, telnet: true}`, `add a` and a bare CR was confirmed. A second connection was then handed off, verified, to a machine without the value. So was a last line without LF before a half-close.
- **Cause:** an input without `Submit` counts as read-only. The Telnet scanner ended a frame only at the byte after CR, and a truncated line was relayed without `Submit`.
- **Fix:** a Telnet request ends at CR. An LF or NUL that has already arrived stays in the same message, so the server sees the same segments as before; a later one is a `Continue` input. At the EOF, the parser submits an unterminated line, which [a replay repeats](harmless-inputs.md).
- **Rejected:** counting every unsubmitted input that gets an `End` as a write. The answers to Telnet options are followed by the login prompt, so no Telnet visit could have been handed off. A truncated `length_prefix` frame is not submitted, since no server runs it.
- **Left:** a Telnet server that acts on single keys, if the connection is then reset without an Enter or a FIN. The parser sees no EOF then. The session could treat typed text at its close as a write, if the adapter marked it.
- **Tests:** `TestRequestWithoutLineFeedIsSubmitted` and `TestUnparsedDataWithoutAReplyPinsTheVisit`. `FuzzFraming` now joins a late LF or NUL to its request before it compares the two readings.
