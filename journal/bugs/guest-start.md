# guest-start: a guest never becomes ready

State: fixed

- **Found by:** CI, once, at d894f15. In `TestGuests`, the learner was refused with "vm-1: the host is not ready" for 5 minutes. The agent's log was not kept.
- **Reproduction:** labs with four guests, started repeatedly on a busy machine with QEMU 7.2. A first attempt with 17 guests had shown nothing.

  | Threads of the emulator | Boots | Locked up |
  |---|---|---|
  | One for each processor | 76 | 4 |
  | One | 164 | 0 |

- **Cause:** the guest's kernel reported a soft lockup, in the two traces at a no-op of five bytes in `kmem_cache_alloc` and `kmem_cache_alloc_bulk`.
  That is a static branch, which the kernel patches through a temporary breakpoint. QEMU before 8.1 can keep a translation that one thread made while another
  wrote the page (its commit "accel/tcg: Always lock pages before translation"). The processor then hits a breakpoint that is not in memory, and retries forever.
  The stale translation is an inference from the traces and the table. The agent repeats a boot after `start_timeout`, which is also when the learner gives up.
- **Wrong guesses:** a tap without its address, a missed message on the console, and an attempt with KVM that half works.
- **Fix:** with those versions, the agent passes `thread=single`. No later version was available to test.
- **Cost:** such a guest's processors share one core. A boot took about a tenth longer.
- **Test:** `TestOldEmulatorRunsInOneThread` covers the choice. The race has no deterministic trigger.
