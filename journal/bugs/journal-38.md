# journal-38: full hosts with different kernels made handoffs fail

State: fixed

- **Found by:** the project's own records, as journal-38.
- **How it showed:** `uname -a` diverged in 238 handoffs of a load run.
- **Cause:** a slot showed its host's kernel, and the emulator the persona's.
- **Fix:** the proxy sends the persona's kernel with each SSH binding. The slot shows it in uname(2), `/proc/version`, `/proc/sys/kernel`, the login message, `last` and `dmesg`. A whole machine keeps its own, which `modprobe` needs.
- **Cost:** uname(2) is an intercepted call, once for each start of bash, and a sandbox has three more mounts. Without root, the files in `/proc` stay the host's.
- **Test:** `TestSlotShowsTheKernelOfItsPersona`, `TestFullMachineFollowsItsLimitAndItsPersonasKernel`.
