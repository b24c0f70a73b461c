# core-4: a stale conntrack entry resets a later connection with the same ports

State: fixed

Found by an independent tester (a model), as core-4 (two switches, route changes).

- **Promise:** P77, P196: flows survive the loss or return of a switch.
- **Steps:** clients with a fixed source port (or a NAT) connect through switch-1. The route moves to switch-2, where they close, and later connect again. The route returns. No node fails.
- **Effect:** each connection that now has another proxy is reset. With kills and pauses in between, an exploratory run also had such connections hang.
- **Cause, by reading:** switch-1 never saw the close, so its established entry (5 days) names the first proxy, whose kernel answers with a reset. `checkResets` (`dataplane/steer/resetcheck.go`) finds the real owner, but
  `correctOwner` needs a *higher* epoch (`applyClaims`, `owner.go`), and the new connection has epoch 0. The reset is then accepted although an owner was found.
- **Fix:** if all proxies have answered and another one claims the flow, the check of the reset replaces the entry whatever its epoch, unless a claim has changed it meanwhile. The reset is then a former owner's, and is dropped. The client repeats one segment.
- **Repetitions:** 3 of 3 runs at 5e986ed4, and a run without the trigger passed.
- **Lab:** `lab up --switches 2 --cheap modbus=3`; route through switch-1 and drain proxy-2; connect 12 sources from port 40000; undo the drain and route through switch-2; read, and close with a reset; after 12 s connect from the same ports; route through switch-1, and read.
- **Test:** `TestStaleEntryResetsNoLaterConnectionWithItsPorts`, which replaces the expected failure of `correctOwner` alone.
