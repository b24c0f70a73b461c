# reunion-1: a reply that the visit's slot cannot reproduce closes a reader after a shortage of slots

State: open

Found by an independent tester (a model), as a part of shells-9. Two terminals of a visit ran `tty` during a drain. After the drain, one wrote a file,
and the other was closed at its next command. No write is lost, and no stale reply is sent.

**Cause.** Each emulator knows only its own connection, so both print `/dev/pts/0`. In the slot only one terminal can have that name, and the other's replay diverges.

No fix has been attempted. No order of the handoffs matches both replies, and a handoff without a matching replay would break a stronger promise.
Left to try: the visit's record lists its open terminals, so that a second emulator continues their numbers and the slot assigns the same ones.

`test/knownissues/reunion/01_terminal_name_prevents_reunion.py` is expected to fail.
