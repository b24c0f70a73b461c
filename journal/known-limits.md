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
- A session has no standby from its adoption, or its standby's loss, until its copy is complete. For an upload in an overload that took [6 to 12 s](standby-channel.md).
- If the votes on a transfer are split and the standby then dies, that session stalls for the ballot's 10 minutes. Only one of 700 simulated schedules has shown it.
- A login after 5 s of a host's silence restores the archive, and [closes](bugs/trace-11.md) the visit's idle connections that cannot fail over.
- A visit that holds a write lease in `/dev/shm` or `/run` has [no archive for 45 s](bugs/limits-3.md). A program that fills the last 64 MiB during a snapshot's checkpoint can [end PostgreSQL](bugs/limits-6.md).
- A persona's recorded files are [not part of a visit's identity](visit-identity.md), so `persona learn --update` can change them under a live visit.
- Root's hash in `/etc/shadow` [changes](bugs/login-1.md) once another user has run `su`.
- An idle proxy that was not drained can get a connection [while it is being removed](bugs/changes-3.md), which then hangs.
- A proxy that is lost just after it has opened a session's first voter can have [a write replayed again](bugs/connectors-11.md) on that third-party server. A generic Telnet server's [single-key write](bugs/connectors-5.md) is not pinned if its connection is then reset.
- With real servers, Postfix's daemons and a file of `systemctl` are [logged as the session's](bugs/connectors-7.md).
- A spliced client gets [no keepalive probe](bugs/core-6.md), and is reset if it needs [over a minute](bugs/core-5.md) for the last buffer.
- After a Modbus voter wins, the former primary is [dropped as diverged](final-promise-check.md#finds).
- A restored PostgreSQL server has new background PIDs.
- A visit gets [no login](bugs/services-4.md) once it has locked its database's administrators out of both the socket and the network.
- PostgreSQL asks a local client for [no password](bugs/services-2.md) at the address of `eth0`.
- A script can outrun a full machine that is [still replaying earlier input](bugs/batches-1.md) or takes over 500 ms a line, and get a fork error.
- A proxy that starts soon after an agent's removal, while another agent is down, makes logins wait for up to `return_ttl`.
- An upload that is hashed during `CaptureLost` can keep a name that the returned records would correct, until the index is rebuilt.
