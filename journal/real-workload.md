# Real sequences: fewer slots, and a workload

## Causes of escalation

The 40 most frequent SSH sequences of published Cowrie logs (see NOTICE) have 2,033 logins, without one dominant source. Each was sent as root to the
emulator, and its commands and forwarded connections were compared with a slot. The figures of 8d213c5 are from a lab run of all 2,077 logins.

| Share of logins | 8d213c5 | Now |
|---|---|---|
| Slot for forwarding | 27.2% | 0 |
| Slot for an unsupported command | 11.5% | 0.2%: `chpasswd`, `passwd` and a nested `sh` |
| Slot for a rule | 5.1% | 4.6%, with the same rules |

These sequences were known while the commands were chosen. [Forwarding](sinkhole.md) has its own entry.

- **`chattr -ia` was not enough.** The next command removes `/root/.ssh`, and any recorded file might have been a mount point. A directory in a home is now removable if `/proc/mounts` lacks it.
- **`chattr +i` stays unsupported.** It needs flags in the deltas, and in these logs it always follows a command that a rule escalates.
- **`gsub` on a missing field** adds that field in gawk. The generated test found it in its first session, and it is refused.
- `field.yaml` relied on `chattr -ia` to escalate. Its script now passes `-R`, which keeps its handoffs at the same step.

## real.yaml

Single runs on 8 cores of a 32-core AMD EPYC VM, whose other cores ran tests. No promise violation was reported in the six whose count was read.
A short ramp reaches all sessions in 5 s, not 60.

| Scale and change | Load average | Handoffs | Unnoticed | At 150 ms |
|---|---|---|---|---|
| 0.04 | 55 | 120 | 96.7% | 100% |
| 0.05 | 120 | 221 | 65.6% | 76.5% |
| 0.05, a fifth of the sessions at the same rate of handoffs | 115 | 357 | 92.4% | 98.3% |
| 0.05, with no `eth0` for an audit socket from here on | 100 | 222 | 64.0% | 81.1% |
| 0.05, short ramp | 95 | 302 | 98.0% | 100% |
| 0.05 | 40 | 221 | 98.6% | 100% |
| 0.05, short ramp, `full_session_limit` 15 | 35 | 216 | 99.5% | 100% |
| 0.05, short ramp, `full_session_limit` 6 | 17 | 252 | 81.0% | 100% |

At scale 0.05 the roles without the generator used about 3.3 cores, of which the proxies took 1.3 and the full hosts 0.9. No run was longer than 100 s, or at a larger scale.

What keeps it under 99%:

1. **No speculation at the retention limit.** The last run reached that limit after about 40 s, and had all but one of its 48 misses from 45 s on. A speculative open
   evicts nothing, so followers opened after the trigger, and uploads were replayed during the hold. A long run reaches this state at any scale, through the limit or through
   the host's resources. Suspending departed visits ahead of demand is left to try.
2. **The machine's RTNL lock.** Each new sandbox and each `eth0` takes it, and the blocked threads of full hosts were nearly all waiting there. On the busy machine, one `ip link set`
   took 169 ms at the median and up to 2.3 s. `chpasswd` took up to 2.8 s, and its audit socket added an `eth0`, which it no longer does.
3. **Two runs collapsed from 91 s on,** with waits of 5 s and refused commands. That is when 300 visits are retained, which is the limit once the machine's resources are not spare.
   The first two causes together would explain it, but neither run was sampled.

A wrong guess: the 5 s of one `apt update` looked like a lost DNS reply. Its events show no repeated query, and 400 parallel lookups had no failure or delay.
