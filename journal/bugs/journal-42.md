# journal-42: raising a decoy's `session_limit` ended its sessions

State: fixed

- **Found by:** the project's own records. An independent tester (a model) reproduced it, as journal-42.
- **How it showed:** after `config apply` with another `session_limit`, a session on that decoy closed.
- **Cause:** an agent replaced a host whose settings differed in any key.
- **Fix:** limits, timeouts and a full decoy's persona apply in place. A bundled host that is no virtual machine also keeps its slots when its image, protocols or other decoys change. A guest that needs a reset first drains.
- **No bug:** a host with another link, or an external one with other services, is another host (P144). P118 states the daily reset, and upgrades keep sessions only within one protocol version.
- **Cost:** a guest's new size or image applies up to `drain_timeout` later. A new `lifetime` applies from the next reset.
- **Test:** `TestChangedSettingsEndNoLease`, `TestFullMachineFollowsItsLimitAndItsPersonasKernel`.
