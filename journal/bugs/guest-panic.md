# guest-panic: a guest whose kernel panics does not return to service

State: open

- **Found by:** CI, once, on b3f79f7, with QEMU's software emulation.
- **How it showed:** `vm-1` of `TestGuests` sent no probe for 5 minutes, and had no process afterwards. The end of its agent's log has a kernel fault at 10 s of guest time, and another reset.
- **Cause:** unknown. Presumably each reset restored a snapshot that leads to the same fault. Only the end of the log was kept.
- **Not attempted:** checking whether repeated failures after a reset discard the snapshot.
- **Test:** none. `TestGuests` can fail on it.
