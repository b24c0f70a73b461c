# field-1: the field workload collapses with the shipped defaults

State: fixed

- **Found by:** a model. `field.yaml --scale 0.1 --warmup 90s --duration 150s` gave 1% unnoticed handoffs and 1,115 hung clients on 32 cores.
- **Cause:** a repeat on 8d213c5 ran out of process ids: `fork` failed in every node, and 22,556 processes were named `systemd`. A shell slot holds 56 zombies for its synthetic daemons, so a kernel with `pid_max` 32,768 has room for about 500 slots, while the six hosts' limits permit 600. The first run's evidence was not kept, so it may have had a further cause.
- **Why the 70% rule did not help:** it only stopped departed visits from exceeding the session limit. It also never applied in a lab, since a new PID namespace shows a `pid_max` of 4,194,304, although the outer limit binds.

| Build, one run each | Tasks on the machine | Result |
|---|---|---|
| Stored writes, which take no slot | 23,348 at 130 s, rising by 150 a second | Stopped |
| And departed visits move to disk from 60% | 30,300 at 180 s | Stopped |
| And no further slot starts from 85% | 31,252 at 190 s | Stopped |
| And the lab inherits `pid_max` | 19,500 to 21,800 from 110 s on | Valid; 99.26% of 272 unnoticed; no violation |

- **Wrong guesses:** that writers held the slots, that the zombies were a leak, and that connected visits alone exceeded the limit. The unchanged curve of three builds showed that the pressure was never seen.
- **Remains:** the workload's own 20 minutes were not run. At scale 0.02, 100 of 112 handoffs had the rule `visit`: overlapping logins take most slots. Slots with a crontab or a running program stay in memory.
- **Tests:** `TestDepartedVisitsLeaveAHostUnderPressureBelowItsSessionLimit`, `TestExhaustedHostOnlyReplacesSlots` and `TestLabCommands`.
