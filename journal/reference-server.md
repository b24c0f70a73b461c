# Comparing the lab with a real server

## Problem

The emulator was tested against the slot, so both could agree on a reply that no Debian server gives.

## Design

The reference is the image's archive without the sandbox's adaptations, booted by QEMU with systemd and sshd. Its only
link is a tap in a namespace of its own, with a sinkhole. Each session runs on a fresh copy of its saved memory and disk.
That takes about 10 CPU seconds under software emulation, so the replies are recorded, and CI compares with the recording.

A reply's form is its set of lines without names, numbers, dates and the kernel's version. For lists that differ between
real servers (`ps`, `lscpu`, `df`, `mount`), only diagnostics, the exit status and the presence of rows count.
The test therefore misses wrong numbers, such as tmpfs's directory sizes, and a foreign kernel.

## Results

One run each, with a hold timeout of a minute. All sessions and their weights are model-written, from memory of what
published honeypot logs contain. The second share in each cell is by weight.

| Sessions | Left during reconnaissance | No full machine | Not clean |
|---|---|---|---|
| 200 new ones, before any fix | 44, 13.1% | 0 of 190 | 25, 10.4% |
| The same, afterwards | 34 | 0 | 8 |
| Those and the earlier 77 | 49, 8.1% | 0 of 267 | 19, 3.1% |

The first row is the estimate for unseen sessions. Of the 17 sessions that became clean, 9 needed a change of the product:
`lsattr`, supplementary groups, `service reload`, `systemctl disable` and `/etc/hosts`. The other 8 were faults of the test:
spacing, units, the order of two streams, and a reference without AES or mail relaying.

What still differs:

- `/tmp` lacks systemd's directories, a new account's home lacks `/etc/skel`, and two `XDG_` variables are missing.
- `/proc/self/cgroup`, DMI and PCI devices are the host's. `ip a` has other flags, and `ss` lacks the session's connection.
- Root cannot raise `ulimit -n` or write a sysctl. Allowing either would weaken isolation.
- `mysql.user` has two more rows. Replies of full-screen programs are cut at other points, which is a fault of the test.

One session's `wget` in a terminal timed out twice on the reference, for an unknown reason. Only its first six steps are compared.

## Wrong guesses

- **A restored guest runs.** It stays paused if the original was, unless `store-global-state` is off when it is saved.
- **`-cpu qemu64,+aes` is a valid CPU.** The kernel's AES code then faulted at boot; it works with SSSE3, SSE4 and PCLMULQDQ too.
