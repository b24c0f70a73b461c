# public-2: a default lab shows its host's kernel

State: fixed

- **Found by:** a model, with inputs that follow public reports about other honeypots.
- **Cause:** a slot showed its persona's kernel, or else the real one. A persona is learned from a slot that has none.
- **Fix:** that slot shows the image's. The header of `/boot/vmlinuz-*` has the release and the version, and `/boot/config-*` the tools of the banner, which equals that of the reference server. The emulator learns the same values.
- **Left:** an image without an x86 kernel shows the real one.
- **Test:** `TestSlotWithoutAPersonaShowsTheKernelOfItsImage`, `TestEmulatorAndSlotAgreeOnTheKernelAndTheTraffic`.
