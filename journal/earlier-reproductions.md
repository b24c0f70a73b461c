# The earlier reproductions after the visit store

161 scripts, kept outside this repository, reproduce earlier bugs, each in its own lab. All pass on 8d213c5. They ran again after
deltas replaced copy replays, slots got archives, decoy links got their own namespace, and reports were attributed by leg.
Six or seven labs ran at once on a shared 32-core machine, at load averages of 35 to 290. The verdicts are model-labelled.

| Commit | Pass | Show their bug | Could not judge | No verdict |
|---|---|---|---|---|
| 81a97bd4 | 159 | 0 | 2 | 0 |
| f8f0dd05 | 118 | 0 | 1 | 42 |
| a676a77c | 159 | 1 | 1 | 0 |

The second run was stopped for lack of time. It has no verdict for clients-19, the areas capture and stress, and most of analysis.
The third ran two labs at once, at load averages of 20 to 330.

| Script | Verdict | Cause | Replacement or fix |
|---|---|---|---|
| machines-1, all runs | Invalid set-up | It bridges `decoy1` in the agent's namespace, which no longer has that link | `TestNoChangeOpensARouteWhileTheAgentIsStopped` bridges the link in both namespaces without rules or an agent. It does not check that a running agent brings the link down again: `TestUncoveredInterfacesAreNotEnabled` and `TestUnconfirmedLinkIsDisabledAtEachCheck` do. A copy of the script that puts the uplink and the bridge in the decoy namespace passed on both commits: 0 of 3 datagrams, link down |
| clients-19, first run | Load | `lab up --real --cheap smtp=3` exceeded the script's 360 s at a load near 200. The learner boots hundreds of Postfix slots: it took 214 s at a load near 150 | None. The script passed on the same commit in 76 s as the load fell from 86 to 45, while the learner of 8d213c5 alone took 83 s. 8d213c5 was not measured at a load of 200 |
| takeover-9, third run | A race in the script | It expects a busy session to end with its proxy, or else to stay open. The session now survives, and the script kills its client just before it lists sessions. The index had that close, dated at the kill, with no loss of a proxy | `TestLossOfAProxyWithoutFlowsIsLogged` keeps the original case. A copy of the script that lists before the kill passed on the same commit |

history-4, history-8, machines-6 and machines-7 accept a reset or a close, and get one. They get the same on 8d213c5.
