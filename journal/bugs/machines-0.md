# machines-0: with its table deleted, a stopped agent's machine reflects a decoy's bytes

State: fixed

Found by an independent tester (a model), as machines-0; also journal-23.

After `nft flush ruleset`, datagrams reached the machine's sockets, and echo replies left for a forged source.

- **Cause:** the fallback routing rule followed the `local` table, so it stopped only forwarding.
- **Fix:** the rules mark what they accept, and a routing rule ahead of `local` discards the rest. `../containment.md` has the options. The kernel delivers broadcasts and multicast without a rule lookup, so an ingress filter drops them. It would have hidden them from the log, so a packet socket reports them.
- **Cost:** the agent needs `CAP_NET_RAW`, `cls_bpf` and nftables' arp family. Each packet that its machine receives passes a socket filter of at most ten instructions (not measured).
- **Tests:** `TestMachineIsUnreachableWithoutTheTables`, `TestNoPacketPassesWhileTheRulesAreDeleted`, `TestPacketsLeaveWithoutTheRules`.
