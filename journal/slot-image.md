# An image in place of the host's /usr

## Problem

A slot mounted the host's `/usr` live, so any change there made replays of `ls` diverge. It had no package database, `/boot`, PAM configuration or services, and root could not write under `/bin`.

## Format

| Option | Result |
|---|---|
| A directory extracted on each host | Directory order on ext4 depends on each file system's hash seed, and SFTP listings show it. Kept only for rootless machines and hosts without loop devices. |
| SquashFS or EROFS | Not built: directories have sizes that no disk shows, and a rootless host needs another tool to unpack them |
| **A tar archive, converted to read-only ext4 in Go** | Equal on all hosts. Any tool can make the archive. The conversion takes 9 s. |

The archive is unmodified Debian; the changes that sandboxes need are applied during the conversion, so they also apply to an operator's image. `mmdebstrap` took 110 to 174 s as root and 162 s under `fakechroot` (with unpacking), on a busy 32-core AMD EPYC VM. The mode with subordinate ids was not tried. Starting and destroying a sandbox takes 18 ms of CPU, as before.

## systemd or imitation

Real systemd was not built into a slot. An earlier trial in such a container gave the first row; the rest follows from the design.

| | Real systemd | Imitation |
|---|---|---|
| Start and memory | 0.6 CPU seconds, 30 MiB | None until a program lists processes; then about 20 ms |
| At peak | 10 cores for the 17 slots a second that are destroyed, even with perfect reuse | Under 0.5 |
| Reset | Its journal and unit state outlive a session and cannot be compared | No process survives |
| Isolation | Needs `CAP_SYS_ADMIN` and a cgroup, and starts the attacker's units with them | Unchanged |
| Fidelity | Exact `systemctl`, `journalctl`, timers and cron | Common verbs only; no journal; no job ever runs |

Imitation ships. Kernel threads need it in either design.

## Wrong guesses

- Creating the synthetic processes at boot would give each sandbox 60 more tasks and mounts. They are created on demand, with `clone3`'s chosen PIDs, because `ns_last_pid` would race with the rest of a pipeline. Process 1 executes itself twice, to free the PIDs from 2 that its threads take.
- Intercepting every `opendir` to notice a listing of `/proc` made `service cron stop` take 4 s. The filter now passes only paths that lie in a shared library, which reduced it to 0.5 s. The reverse test spares libselinux's `statfs`.
- Listing kernel threads for the host's 32 CPUs made the first `ps` take 100 ms. Fixed hardware of four CPUs solved that, and lets hosts of different sizes share a persona. The kernel version stays real: bash calls `uname` at each start, too often to intercept.
- Account files in the lower layer changed the size of `/etc` when a login copied them up, which the emulator could not predict. Each binding now writes them.
- `/etc/skel` for unknown users sets a prompt that the emulator does not support, so their homes stay empty.

## Database identity

A server starts before its slot has an address, so `@@hostname` was `localhost` and its uptime a few seconds. Starting it at the binding would add 100 ms to the handoff. Both servers export the variables that hold these values, and the machine now overwrites them through `/proc/PID/mem`.

## Cron

`crontab` accepted jobs that never ran. The guest now looks for a changed job file two seconds before each minute, and
then starts the image's cron. Starting it at boot would let the image's own jobs take PIDs from a replay, and starting it
on a matching command would miss a binary that writes the file. Covering its directory in `/proc` would hide the second
daemon, but also exempt a program that the attacker can replace from the memory and CPU limits. None of those was built.
