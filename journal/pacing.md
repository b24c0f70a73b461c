# Pacing: which latency to draw

## Problem

The emulator answers almost at once. In the sandbox, `echo` takes about 0.4 ms in a pty and
3 ms as an exec channel, and `lscpu` takes 20 ms. An attacker who repeats a command across a
handoff sees the step. The goal is a Kolmogorov-Smirnov (KS) distance under 0.1 between drawn
and real latencies, also for command lines that were never timed.

## Method

`go test ./internal/learn -run xx -bench Pacing -benchtime 60x` learns a persona, then
runs the probed commands and 18 unprobed ones in random order on the sandbox, with one draw for
each. The model observes only the probed ones. Each distance is over a whole command set, with
1,080 to 1,260 pairs for the unprobed one. Ranges cover three runs, exec and pty, on a 32-core
AMD EPYC VM that other jobs kept at a load average of 50 to 120.

## Options

| Model | Probed | Unprobed |
|---|---|---|
| One pool of recent latencies for all commands | 0.06-0.07 | 0.27-0.51 |
| Sum of term costs, by gradient steps | 0.02-0.05 | 0.09-0.18 |
| The same, by a Kalman filter | 0.02-0.06 | 0.09-0.17 |
| Gradient steps, each program probed alone | 0.02-0.04 | 0.05-0.12 |
| **Kalman filter, each program probed alone, slowest stage of a pipeline** | 0.02-0.04 | 0.03-0.07 |
| The same without observations (persona only) | 0.04-0.08 | 0.05-0.18 |

- The pool looks adequate on the probed set only because the mix is the same.
- The first guess was that the estimator was too noisy. Replacing it gained nothing by itself.
- The real fault was the probes. They were realistic pipelines, so `awk` and `cut` never ran
  alone and their costs could not be told from their neighbours'. `date | sha256sum | cut` was
  predicted at 2.7 ms and took 5.6 ms.
- Stages run concurrently, so a pipeline costs its forks plus its slowest program. This step and
  the filter were measured only together on the new probes.
- A program that was never seen gets the median cost of the known ones. With a common prior
  instead, the synthetic machine of the unit test gave 0.15, because of one slow program.

The errors on the unprobed set guided these changes, and four of its commands were replaced when
the new probes covered their classes. It is therefore not a clean held-out set. Single commands are
less accurate than the set: `ls -lh $(which ls)` had a median of 5.1 ms against 7.7 ms.

## Through the proxy

The model alone did not meet the goal. These are runs of `workloads/timing.yaml` with the whole lab on an
8-core VM, at scale 0.5 except for the first row. Each row adds one change. Ranges cover both commands and up
to three VMs.

| Change | Cheap against full, KS | Classifier AUC | Runs |
|---|---|---|---|
| Draw from replayed latencies (scale 1) | 0.20-0.21 | 0.79 | 1 of 90 s |
| Prefer live latencies, and subtract the timer's median lateness | 0.11-0.14 | 0.72 | 1 of 70 s |
| Release the text ahead of the end of the reply | 0.06-0.10 | 0.59-0.67 | 3 of 600 s |
| Verify followers after the write | 0.06-0.07 | 0.59-0.61 | 3 of 280 s |
| Offset overruns, and keep leads by class | 0.02-0.06 | 0.55-0.62 | 3 of 500 s |

- Replays are slower than live exchanges: they start in a cold slot and overlap with the voters. Live
  latencies come from a slot that the attacker controls, so they count only within the range of the
  replayed ones, and at most 16 from a session.
- Three 100 s runs of the third row gave KS 0.04 to 0.10 with wide bounds and AUC 0.55 to 0.57, which
  looked like a pass. The 600 s runs showed a bias of 0.3 ms in 8 ms.
- Part of that bias was three followers verifying the reply under the session's lock, before the write.
- The rest was one-sided error. A cheap decoy sometimes answers after its drawn time, and pacing cannot make
  it earlier. The unused draw now replaces a later one that equals the time actually taken.
- One of the last three runs is still above the AUC limit of 0.6. The cause was not isolated. Followers
  share the client's cores in this set-up, and voted replies are about 0.1 ms slower than others.

## Bounded draws

On three overloaded cores, `coverage.yaml` had replies that exceeded its 30 s timeout. Erratic latencies drove some
predictions to their floor, and the resulting ratio then multiplied the prediction of a longer command. One logged draw
was 27.7 s. Ratios are now limited to 10 and draws to 500 ms.

## Handshake

The sandbox has no sshd that the learner can reach, so its defaults are eight logins to OpenSSH
9.2p1 with PAM and yescrypt, over loopback, on the same loaded machine:

| Phase | Latency |
|---|---|
| Banner | 10-18 ms |
| Key exchange reply | 4-8 ms |
| Refusal of the `none` method | 9.1-10.5 ms |
| Login | 71-72 ms; two outliers (570 and 865 ms) were dropped |
| Failed login | 2.25 s or 4.50 s, and nothing between |

A learned persona keeps those two peaks, since phases are resampled. The default for a failed
login is uniform and does not.

## After an overload

Commands took 166 ms instead of 26 for minutes after an overload. A class keeps its last 256 latencies, whatever their age, and a
quiet proxy never displaces them. Expiring samples would also discard what a quiet proxy has learned. Ignoring slow samples would make
cheap replies faster than full ones during the overload.

So replays that are 1.5 times slower than the persona's latencies, with 10 ms added to both, train a second model, which is used
until 5 s after the last of them. The threshold follows a lasting slowdown, doubling in 20 minutes. In virtual time, the median draw is
160 ms in an overload and 4 ms a minute later. `timing.yaml` at scale 0.4, once beside the previous release on a busy 32-core VM, gave
cheap against full KS statistics of 0.11 and 0.07, and the release 0.13 and 0.09; all four were inconclusive.

## The classifier at a higher rate

One run each of `timing.yaml` at scale 2 for 110 and 100 s, on an idle 32-core AMD EPYC VM. Both miss the limit of 0.6.

| Condition | AUC, with 95% bounds | Cheap against full, KS |
|---|---|---|
| Steady load | 0.650, 0.629 to 0.671 | 0.05 and 0.07 |
| From 14 s after 20 s at 14 times the load | 0.777, 0.760 to 0.794 | 0.29 |

The cause of the first is unknown. In the second, some 900 sessions of the overload were still live, and a tenth of the cheap
replies took under half of a full machine's time. One cause was found by reading: each draw is reduced by the timers' median lateness,
which fell by only 2 µs a timer. It now halves while it is far above the samples. That change has a unit test, but was not measured.

## After late replay

A live latency counted only up to the slowest replay of its class. Late replay times few commands, and a replay waits for no commit and no recording. So the slower
live latencies were dropped, and cheap replies came about 2 ms early. The bound is now 15 ms higher, and live leads replace replayed ones, whose parts the link merges.

| `timing.yaml --scale 2`, one run each of 50 and 45 s, idle 32-core AMD EPYC VM | Cheap against full, KS | AUC, with 95% bounds |
|---|---|---|
| Before | 0.39, 0.24 | 0.915, 0.900 to 0.930 |
| After | 0.03, 0.04 | 0.570, 0.536 to 0.604 |

The upper bound still touches the limit. From 14 s after 20 s at 14 times the load, one run at scale 0.6 had 0.670, with bounds of 0.626 and 0.714, and cheap replies were
the slower ones. It ran on 8 cores beside other labs at a load average of up to 90, so that cause is not isolated.

## Rules in detail

A class of input is, for a command, its forks, pipes and programs. The model learns from replays and from the first 16 commands after each handoff. Those count up to 15 ms above the slowest replay of their class. Handshakes use the samples of the persona alone.
