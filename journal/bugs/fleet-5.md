# fleet-5: a long line that arrives in pieces prevents the handoff

State: fixed

Found by an independent tester (a model), for over 1,024 bytes over Telnet without a terminal type. Generated sessions showed a wider bug: any line that reaches the right edge in several inputs could diverge, also one of 90 bytes, and also with `linux`.
With [fleet-1](fleet-1.md), 36 of 64 such sessions failed.

**Cause.** Readline inserts all available text before it redraws, and from the right edge on its echo depends on where those batches end. The emulator redraws after each input. A replay wrote the inputs at once, so the slot redrew at arbitrary points.

**Fix.** A slot delays replayed text that reaches the edge until readline has drawn the earlier keys (`shell/redraw.go`). The size of their echo is known for plain text. After a control key it is not, so the output must pause for 20 ms.
An input has at most 2,048 keys, since a pty passes a longer write on in pieces.

| Option | Why not |
|---|---|
| Exclude such an echo from the comparison | It would weaken the verification. A line that is still being typed at the handoff also needs the exact end of its echo |
| Wait at the proxy for each key's echo | A round trip for each key, and the transcript of a bot has both inputs before the first echo |
| Wait after every key | It would slow the replay of short lines, whose echo does not depend on batches |

**Cost.** In a replay, a local round trip for each input beyond the edge, and 20 ms for text after an edit there. Live keys do not wait. On a dumb terminal, a line of over 2,048 bytes is redrawn after each such piece.

**Remains.** If a slot is starved for over 20 ms just after such an edit, its echo can differ. None of 300 generated sessions did at a load average of 75 on 32 cores.

**Test.** `TestTypedSessionsAreHandedOffWithAnyTerminalType`.
