# public-6: eth0 has carried no packet

State: fixed

- **Found by:** a model, with inputs that follow public reports about other honeypots.
- **Cause:** `eth0` has no peer, and no call sets a device's counters.
- **Fix:** the host model has counters that rise with the uptime. The emulator puts them into `ifconfig`, and a slot adds them to `/proc/net/dev`. `/proc/net` is a link to a directory of each process, which no mount covers, but a link can be mounted on a link. It now leads to `/proc/1/net`, whose other entries lead back.
- **Rejected:** patching the path in `ifconfig`, which misses `cat` and changes the layers of saved slots.
- **Left:** `ip -s link`, `/sys/class/net` and `/proc/self/net` have the real counters, and `ls -l /proc/net/` shows links.
- **Test:** `TestEmulatorAndSlotAgreeOnTheKernelAndTheTraffic`.
