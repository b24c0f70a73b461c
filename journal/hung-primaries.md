# A hung primary on a live host

The standby described here was [removed](state-machine.md).

Links and probes detect a silent host. One emulator or sandbox that hung on a healthy host was never replaced.

| Option | Assessment |
|---|---|
| Fail a primary after a timeout | Not built: `sleep 60` would be restarted for ever |
| Probe the session | Not built: the host would answer for it, and third-party servers have no such request |
| Run the command on a follower, and promote that if it gets ahead | Chosen. It needs no knowledge of the command, and the ordinary verification applies |

A slow command now costs a replay, and the replay logs the session's egress attempts again. The timeout therefore
quadruples with each standby, and a command that never ends causes five in an hour. An attacker could cause a failover
with a delay that is random and never printed.

## What went wrong

- **Paused uploads got standbys.** In the full-disk test, 12 stalled uploaders held 24 slots. Data that needs no reply no
  longer starts the timeout.
- **Healthy primaries were replaced.** With nearly full disks, the log's throttle paused the primary's reader for seconds,
  and a voter overtook it. A primary that is not being read no longer counts as silent.
- **That run had four violations**, "a decoy answered before its commit was on two machines". In the three that the report
  showed, the old primary had sent the start of the reply, and its end followed the commit's second sync. The checker
  attributes the first byte of an exec reply to the new owner, so it reports any failover within one. It was left
  as strict, and two further runs had no violation.

The simulator has the new fault. Its rule that a failover needs an ended owner had to admit a silent one too.

## Opens

An open that a host never answered held its lease for ever. Canceling it would let the release overtake it and leak the
slot. The agent therefore refuses after 35 s, keeps the request pending, and releases whatever it later returns.
