# rolling-3: `health` never passed with a protocol that only cheap servers have

State: fixed

Found by an independent tester (a model). The fix of [admin-7](admin-7.md) caused it, and no release had it.

- **Symptom:** each agent with a full host asked for a restart, which did not help.
- **Cause:** a lab lists every protocol on its bundled full machines, and the agent took each that is not served for a pending restart.
- **Fix:** a host also reports the protocols that its own file lists. A restart is due only for another one.
- **Test:** `TestThirdPartyDecoyWithAVisitsWritesIsNotRemoved` runs `health` on such a lab.
