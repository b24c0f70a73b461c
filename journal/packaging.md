# Testing the package

## Problem

The units had only been checked by `systemd-analyze`, and the roles only run under a lab's supervisor.

| Option | Verdict |
|---|---|
| Virtual machines | Not built. They would also test kernel modules, but need a kernel image and KVM. |
| systemd under plain `unshare` | Not built: `systemd-sysctl` would write the host's kernel settings. |
| **`systemd-nspawn` on overlays of a minimal Debian, inside one more network namespace** | Chosen, as `scripts/boot-units`. It takes about 80 s, and stays out of `make test` because it downloads a root file system. |

## Found

- The console ignored SIGTERM. `File.Fd` had made its listener blocking, so `Close` waited for `Accept`. In a running lab the re-executed process resets the flag, and only that case had a test.
- A node's fatal error was plain text in a JSON log.
- "capture node is unavailable" had the key `node` twice.
- In one run, the manual's steps for a machine's second role replaced `ca.crt` while its first role was reading it. They now use `install -C`.
- The manual had no steps for the console's unit, and `Documentation=` named a path that the package lacks.

I expected the system call filter or `MemoryDenyWriteExecute` to stop a role. Neither did. The other failures were the containers': they lacked `CAP_NET_ADMIN`, a writable `/proc/sys/net` and the Landlock calls.

## Dashboard

Neither Debian 12 nor the conda-forge mirror had Grafana. Prometheus scraped a lab under `peak.yaml` at scale 0.01 instead. All 17 queries returned series with their legend's label. Killing a capture node lowered "Ready nodes" to two thirds, and made `NodeDown` and `CaptureUnderReplicated` pending. The rendering is untested.
