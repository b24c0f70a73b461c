# What an emulator says when it cannot answer

## Problem

An unsupported input got a guess, which the attacker saw whenever the handoff failed: `ln` and `CREATE TABLE`
succeeded without effect, root got `Permission denied`, and `/dev/zero` ended after 64 KiB. The guesses existed so
that a late follower could still match them.

## Options

Only the last was built.

- **Stop at the unsupported command,** as a failed `fork` does. That is simplest, but the emulator often finds out
  in the middle of a program, after `>` has truncated a file.
- **Run each command on a copy first.** Processes are coroutines that block on stdin and timers, so they cannot be copied.
- **An undo log.** Each node, shell and SQL row is saved at its first change. Unread output is cut back to a
  checkpoint. The log is committed as soon as output could have been read, because reverting `touch a && echo done`
  after `done` would be another invented result.

bash retries a failed fork four times over 15 s. The emulator prints the same five lines at once, after the proxy's
own wait. A real script on stdin exits at that failure; here only its line fails, so the session survives.

A delivered refusal makes any later handoff impossible, since a full machine would run the command.

## Wrong guesses

- **Every flagged reply can be refused.** A prompt, a redraw or a greeting reports no result, and refusing one would
  close a working session. Those escalate and are otherwise delivered. The same path serves `date | sha256sum` and
  `date > f`, which are true on the emulator but cannot be replayed.
- **An unknown SMTP user is a guess.** Refusing it broke `VRFY NAME` in the coverage workload. The learner now probes
  Debian's accounts, and any other name escalates but is otherwise reported as unknown.
- **The emulator flags all that it gets wrong.** A containment test found `echo > /dev/tcp/HOST/PORT` answered with
  `No such file or directory`.

## A close that overtakes the exit

Paramiko sends its close right behind the last request. The emulator has finished by then, and a replaying slot has
not, so their last messages differed. Ignoring those messages in the verifier would hide a command that `SIGPIPE`
ended halfway. Instead every decoy defers a close for 1 s or 256 KiB, which leaves a race only for a command that
takes about that long. The first version failed behind OpenSSH, which answers a close only when the program exits.

Ctrl-C had the same race: sent right behind the keys of a line, it makes the terminal discard them before their echo.
19 of 20 such replays diverged, and none of 100 once it waited 50 ms after the last key.

## Leaving a refused input out of the replay

This was reasoned through and not built. The refused input changed no file, so skipping it looks safe. But the promoted
machine would never have been verified against the error that the attacker read, and the exchange is more than that error:

- In a terminal, the line is in readline's history, `$?` is 254, and the prompt after it belongs to the same reply.
- In a script on stdin, it advances the line number of later diagnostics.
- In PostgreSQL, the error aborts an open transaction, so a replay without it would commit rows that were rolled back.
- A command whose earlier output was read keeps the effects up to that point.

A skip leaves each of these wrong with no later reply to reveal it. Making the machine fail for real would satisfy the
invariant, but bash takes 15 s over a failed fork, and `ls -t` and `echo {a,b}` are refused alike although only one forks.
An exec channel that was refused before any output is the one case with almost no state (it advances the PID plan). It would
still be the only unverified exchange in a replay, and such a client's next connection gets a handoff of its own.
