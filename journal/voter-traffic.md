# Voters catch up at risky inputs

Voters replayed every command in lockstep, also after a session's last risky input. That was about half of a proxy's request
packets to remote agents, and 99.4% of votes reached three decoys on VMs, against a limit of 99.9%. In a local run, all six misses
of 3,237 had voters that were still replaying, at 10 to 15 ms for each command of 2 ms.

The three builds below ran at the same time, once, on a shared 32-core VM with a load average of 45 to 80: 300 live sessions of
`peak.yaml`'s SSH reconnaissance for 120 s, with its stragglers and giveaways, no full followers, and 3,295 votes.

| Voters | Reached three decoys | Cheap commands per command | CPU s: cheap, agent, proxy |
|---|---|---|---|
| Follow every command | 99.76% | 3.18 | 55.2, 13.3, 59.3 |
| Rest between risky inputs | 99.94% | 2.38 | 46.6, 10.8, 56.9 |
| Also get the backlog at once (chosen) | 100% | 2.40 | 42.1, 9.5, 55.6 |

Pipelining is unsafe in general: `sleep 1; echo a > f` and `echo b > f` would verify and leave another file. So the emulator marks
the replies that it finished before it took another input, and only those are overtaken, only on another emulator. If verification then
learns an identifier that differs, the later commands went out untranslated; the voter is dropped and the session returns to lockstep.

The first version also sent a terminal's keys ahead of its prompts. The emulator answered them in order and every reply verified, but
keys join whichever exchange is open, so the stand-in's journal merged the commands, and the checker reported four unproven
promotions in a VM run. A terminal is replayed in lockstep again.

Replacing a dropped voter only at the next risky input was built (40be1e2) and withdrawn without a measurement: its substitute has
to pass every earlier risky input within that vote's deadline.

## Followers on full machines

None of these was measured by itself.

- Replay debt counts the measured round trip for each exchange.
- A prefix of several commands is benign after 256 sessions instead of 32. Of the peak's Modbus sessions 2.4% escalate, so 46% of
  proxies saw 32 without one, and missed their next handoff. With 256 it is 0.2%.
- A speculative target gets a command once the emulator has answered it, so that its slot can be reused, and uploads in pieces of 256 KiB.
