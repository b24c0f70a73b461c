# Known limits

The [README](../README.md#known-issues) has the open losses, wrong answers and isolation holes. This page has the other open issues.
[The list of bugs](bugs.md) also has the fixed ones.

## Stalls and resets

| Issue | Trigger | Effect | Test |
|---|---|---|---|
| [`journal-8`](bugs/journal-8.md) | An external server hangs, and [no replay can replace it](bugs/journal-8.md) | Its sessions wait without a bound | `TestKnownIssueOfAHungExternalServer` |
| [`reunion-1`](bugs/reunion-1.md) | A visit's connections overlap while no slot is free, and one gets a reply that their later slot cannot reproduce, as from `tty`, or [cannot be replayed](joint-replay.md#rules-in-detail). The other then escalates | It closes at its next write, or once the other has written. No confirmed write is lost | `TestKnownIssueOfATerminalThatCannotFollowIntoASlot` |
| [`slot-start-1`](bugs/slot-start-1.md) | Other programs on a full host's machine contend for the kernel's network lock | New slots start slowly, and handoffs time out | None: it needs a busy machine |
| [`overload-1`](bugs/overload-1.md) | A proxy fails on a machine that gets twice what it carries, or many clients that have logged in all start to upload | Admitted clients can get no reply or reset for over 10 s | None: it needs a saturated machine |
| [`journal-46`](bugs/journal-46.md) | Peak load | Some timeouts are undiagnosed | None |

## Gaps of the checks

| Issue | Trigger | Effect | Test |
|---|---|---|---|
| [`journal-61`](bugs/journal-61.md) | KVM, other kernels, real NICs, a WAN, or clients other than Linux | They are untested | None: each needs other machines |
| [`journal-62`](bugs/journal-62.md) | Hours of visits | A slow leak is not excluded: nothing grew in [45 minutes without faults](limits-check.md), and no longer soak has run | None |

## Narrower cases

Some fixes leave a narrower case, without a test:

- If the file systems of a full host and its agent are rolled back, without a reboot, to [snapshots](bugs/old-record-1.md) from during a controller's last connection, and that visit has no archive, it can read its earlier memory.
- On arm64, which is untested, a [snapshot](bugs/archives-1.md) can end a waiting program's system call early. On x86-64, the ninth attempt in a row restarts timeouts.
- With an unlogged table, a departed visit's job is refused by PostgreSQL if its [first connection](bugs/archives-9.md) coincides with a snapshot's restart.
- While two connections of a visit overlap on cheap decoys, a write of a running command in the instant of the other's closes its connection.
- A replay can send Ctrl-C early in a loop that has [slept for over 2 s](bugs/interrupts-2.md). Its shell variables then have earlier values.
- While no slot is free, a Tab or Ctrl-C inside a paste, two Ctrl-C for a running command, Backspace over a multibyte character, an inexact recall, or a [completion that is typed ahead](bugs/retype-3.md) can prevent the session's later handoff.
- A recalled line is [logged as the proxy guessed it](bugs/bounds-6.md) if it is typed ahead of its prompt, is not ASCII, or scrolls on a dumb terminal.
- An upload on stdin or by scp has a [guessed name](bugs/fins-1.md) until a decoy reports a file with its content. A follower then gets a retraction.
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
- A restored PostgreSQL server has new background PIDs.
- A visit gets [no login](bugs/services-4.md) once it has locked its database's administrators out of both the socket and the network.
- PostgreSQL asks a local client for [no password](bugs/services-2.md) at the address of `eth0`.
- A script can outrun a full machine that is [still replaying earlier input](bugs/batches-1.md) or takes over 500 ms a line, and get a fork error.
- A proxy that starts soon after an agent's removal, while another agent is down, makes logins wait for up to `return_ttl`.
- A node other than an indexer with an empty or old disk [accepts a revoked key](bugs/access-1.md) while it reaches neither a controller nor a node that has the revocation. A revoked controller still receives replication.
- If a file lists two or more controllers, all are erased, and the deployment has grown to over twice as many, they found a [second cluster](bugs/second-cluster.md), which is logged as an error.
- A read whose constant reply [differs between the servers](bugs/harmless-inputs.md), such as an id, keeps a third-party visit that has written on its server. A first command that [hides code](bugs/stock-4.md) in a known reading form is taken for a read.
- A giveaway with `escalate: true` is delivered if a third-party decoy [pauses for over 30 ms](bugs/core-3.md) within it. In an overload, a vote's [substitute](bugs/peak-7.md) can miss the deadline.
- A Telnet client that [refuses echo](bugs/outside-7.md) still sees it in `stty`, and gets back lines that it types during a command. With the terminal's echo off, it can [lose a line of output](bugs/review2-4.md) that equals an earlier line of input.
- An input without a reply that ran on a lost slot and on its replacement has the [reports of both](bugs/journal-51.md). So has a forwarded request that is open at a handoff.
- A full host that cannot create its fanotify groups records no programs or files of that slot, and only logs it: `health` passes.
- A [rename](bugs/triage-14.md) by another program than `mv` in a slot's first second is not reported.
- An agent that restarts after [cells were merged](bugs/cell-merge.md) sends the reports of their open sessions to its own cell.
- A backtest does not see the refusals of sessions that 5e986ed4 [recorded with `escalate_unsupported` off](bugs/triage-6.md).
- A handshake on a [paused proxy](bugs/paused-handshake.md) waits for `eviction_timeout` if that proxy has a session without a standby, or another proxy of its cell is lost.
- A cheap host has no bound of its own on [unread output](bugs/unread-output.md): 8,000 clients that read nothing raised one to 8 GiB.
- A shell session of many hundred commands on an emulator [stalls for its replay](limits-check.md) after a takeover, for 5 to over 10 s in an overload. A visit with a [long log](bugs/limits-5.md) that finds no free slot still stalls its logins.
- Space at the owners that suffices for a refused snapshot, but has not doubled, is [used up to a minute late](bugs/rv-4.md).
- Without root or before Linux 6.6, each output of a slot [waits 3 ms for each 1,000 of its files](slot-scan.md). A restore from records can show older access times.
- A database's [late start](bugs/fleet-2.md) needs the server's own executable and libraries, and its seed the database's client. It changes the [link count and size](bugs/fleet-8.md) of its directories, and `ps` shows a [constant CPU time](bugs/services-1.md).
- A local database client needs an account's [first fixed password](bugs/connectors-9.md) if only an emulator has seen a login with another.
- On a host whose processors or disk are saturated, a slot's [freeze can fail](ci.md#tests-that-failed-under-load), and with it that snapshot or scan.
- `config apply` [removes a switch](bugs/health-leads.md) that is still routed to, whose sessions then hang.
