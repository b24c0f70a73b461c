# Known limits

The [README](../README.md#known-issues) has the open losses, wrong answers and isolation holes. This page has the other open issues.
[The list of bugs](bugs.md) also has the fixed ones.

## Stalls and resets

| Issue | Trigger | Effect | Test |
|---|---|---|---|
| [`journal-8`](bugs/journal-8.md) | An external server hangs, and [no replay can replace it](bugs/journal-8.md) | Its sessions wait without a bound | `TestKnownIssueOfAHungExternalServer` |
| [`reunion-1`](bugs/reunion-1.md) | A visit's connections overlap while no slot is free, and one gets a reply that their later slot cannot reproduce, as from `tty`, or [cannot be replayed](joint-replay.md#rules-in-detail). The other then escalates | It closes at its next write, or once the other has written. No confirmed write is lost | `TestKnownIssueOfATerminalThatCannotFollowIntoASlot` |
| [`slot-start-1`](bugs/slot-start-1.md) | Other programs on a full host's machine contend for the kernel's network lock | New slots start slowly, and handoffs time out | None: it needs a busy machine |
| [`paused-handshake`](bugs/paused-handshake.md) | A proxy's process pauses before a connection's login | The client gets no reply or reset for 25 s or more of a long pause | None: it was found by a script |
| [`overload-1`](bugs/overload-1.md) | A machine gets far more than it can carry | An admitted upload can get no reply or reset for over 10 s | None: it needs a saturated machine |
| [`journal-46`](bugs/journal-46.md) | Peak load | Some timeouts are undiagnosed | None |

## Gaps of the checks

| Issue | Trigger | Effect | Test |
|---|---|---|---|
| [`journal-61`](bugs/journal-61.md) | KVM, other kernels, real NICs, a WAN, or clients other than Linux | They are untested | None: each needs other machines |
| [`journal-62`](bugs/journal-62.md) | Hours of visits | A leak is not excluded: in [the only hour](final-promise-check.md#soaks), faults restarted the nodes, and three memory figures grew | None |

## Narrower cases

Some fixes leave a narrower case, without a test:

- If the file systems of a full host and its agent are rolled back, without a reboot, to [snapshots](bugs/old-record-1.md) from during a controller's last connection, and that visit has no archive, it can read its earlier memory.
- On arm64, which is untested, a [snapshot](bugs/archives-1.md) can end a waiting program's system call early. On x86-64, the ninth attempt in a row restarts timeouts.
- With an unlogged table, a departed visit's job is refused by PostgreSQL if its [first connection](bugs/archives-9.md) coincides with a snapshot's restart.
- While two connections of a visit overlap on cheap decoys, a write of a running command in the instant of the other's closes its connection.
- A replay can send Ctrl-C early in a command that has [slept for over 2 s](bugs/interrupts-2.md). The slot then lacks its later assignments of shell variables.
- While no slot is free, a Tab or Ctrl-C inside a paste, two Ctrl-C for a running command, Backspace over a multibyte character, an inexact recall, or a [completion that is typed ahead](bugs/retype-3.md) can prevent the session's later handoff.
- A recalled line is [logged as the proxy guessed it](bugs/bounds-6.md) if it is typed ahead of its prompt, is not ASCII, or scrolls on a dumb terminal.
- While no slot is free, Ctrl-C in a [pipeline whose first stage is redirected](bugs/drivers-5.md) can give another `$?` than in a slot, and prevent the session's later handoff.
- An upload on stdin or by scp has a [guessed name](bugs/fins-1.md) until a decoy reports a file with its content.
- A follower keeps an [outdated upload](bugs/outages-4.md) that a build before 8d213c5 returned.
- On a starved machine, as at the onset of a flood, a proxy can lack a standby for all its sessions, for seconds. They are reset if it is killed then.
- Once, a departed visit had [no archive after 11 s](final-promise-check.md#finds), and was lost with its host's machine. The cause is unknown.
- A login that restores an archive, after its host was silent for a second, [closes](final-promise-check.md#finds) the visit's idle connection.
- After a Modbus voter wins, the former primary is [dropped as diverged](final-promise-check.md#finds).
- A restored PostgreSQL server has new background PIDs.
- A visit gets [no archive](bugs/services-4.md) while it has a `MEMORY` table and no `mariadb` client, and no login once it has locked its database's administrators out of both the socket and the network.
- PostgreSQL asks a local client for [no password](bugs/services-2.md) at the address of `eth0`.
- A script can outrun a full machine that is [still replaying earlier input](bugs/batches-1.md) or takes over 500 ms a line, and get a fork error.
- A proxy that starts soon after an agent's removal, while another agent is down, makes logins wait for up to `return_ttl`.
- An upload that is hashed during `CaptureLost` can keep a name that the returned records would correct, until the index is rebuilt.
