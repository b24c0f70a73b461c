# machines-1: a bridged link is brought down only once

State: fixed

Found by an independent tester (a model), as machines-1.

After `ip link set decoy1 master br0`, the agent brought the link down. Set up again, it stayed up, and 3 of 3 datagrams reached `internet`.

- **Cause:** `monitorContainment` acted only when a check's result changed.
- **Fix:** each failed check disables the link. That leaves up to 0.5 s, or any time without an agent, so a table of the `bridge` family also drops every frame from a `decoy*` port.
- **Cost:** the agent's kernel needs nftables' bridge family.
- **Tests:** `TestUnconfirmedLinkIsDisabledAtEachCheck`, `TestInterfaceThatHasNotBeenMovedIsContained`, and `TestNoChangeOpensARouteWhileTheAgentIsStopped`, which [replaces the script](../earlier-reproductions.md) now that decoy links have their own namespace.
