# core-5: a reply is dropped or silently truncated 10 s after the client's half-close

State: fixed

Found by an independent tester (a model), as core-5 (plain use, `packet_splice`).

- **Promise:** P2 (no gaps); docs/architecture.md, Limits of a session: "30 minutes of silence after a half-close". The splice's limits name no other.
- **Steps:** a handed-off generic session sends a request and half-closes, as `nc -N` does. One reply takes 13 s; another has 30 MB and is read at 1.5 MB/s.
- **Effect:** 0 of 3 bytes, and 15.4 of 30 MB, each followed by an orderly FIN.
- **Cause:** `serveDetached` (`link/detachedrelay.go`) ends the leg a fixed `halfCloseTimeout` (10 s) after the last input, also while a reply is due or is flowing.
- **Repetitions:** 3 of 3 runs at 5e986ed4, and a run without the trigger passed.
- **Fix:** the agent follows the exchanges of a detached leg (`link/halfclose.go`). The timeout counts from the last input or output. It is 30 minutes while a submitted exchange is open or a write is blocked, and else 10 s, as in a relayed session.
- **Cost:** a mutex and a clock reading for each message of a spliced session (not timed). A half-closed session whose server never answers keeps its slot for 30 minutes.
- **Left, by reading:** once the agent has closed its socket, `forwardPackets` resets a client that needs over a minute for that socket's buffer. `Splice.GetActivity` could extend that wait.
- **Test:** `TestDetachedLegDeliversItsReplyAfterAHalfClose`. With a fixed 10 s it reads 0 of 3 bytes, and 3.9 of 33.6 MB. The tester's script passes.
