# peak-8: hundreds of sessions timed out in an overload

State: fixed

Found by an independent tester (a model): 225 to 278 timeouts in each run of `peak.yaml` at scale 0.5 on 32 cores, and no violation.

**Cause.** At scale 0.12 on six cores, all 21 timeouts were Modbus clients, which leave after 2 s. 17 were still waiting for admission, which refused them only after 8 s. The other four had been admitted, and waited in queues that [admission did not limit](admission-blind.md).
The original histories were not read. The first Modbus exchanges that timed out at the whole peak (peak-timeouts, [journal-46](journal-46.md)) fit the same cause.

**Fix.** In an overload, a connection is refused after the time for which its protocol's server can plausibly be slow: 1 s for industrial protocols, and 5 s otherwise. Two such runs then had no timeout.

**Cost.** A connection that would have been admitted later is refused.

**Test.** `TestOverloadRefusesAConnectionBeforeItsClientsTimeout`.
