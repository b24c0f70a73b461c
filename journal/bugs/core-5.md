# core-5: a reply is dropped or silently truncated 10 s after the client's half-close

State: open

Found by an independent tester (a model), as core-5 (plain use, `packet_splice`).

- **Promise:** P2 (no gaps); docs/architecture.md, Limits of a session: "30 minutes of silence after a half-close". The splice's limits name no other.
- **Steps:** a handed-off generic session sends a request and half-closes, as `nc -N` does. One reply takes 13 s; another has 30 MB and is read at 1.5 MB/s.
- **Effect:** 0 of 3 bytes, and 15.4 of 30 MB, each followed by an orderly FIN.
- **Cause, by reading:** `serveDetached` (`link/detachedrelay.go`) ends the leg a fixed `halfCloseTimeout` (10 s) after the last input, also while a reply is due or is flowing.
- **Fix left to try:** apply the machine's rule (`getHalfCloseDeadline`): count from the last output, and use `replyTimeout` while an exchange is open or a write is blocked.
- **Repetitions:** 3 of 3 runs at 5e986ed4, and a run without the trigger passed.
