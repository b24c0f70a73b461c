# visits-partition: a partition gave one visit two machines

State: fixed

- **Found by:** the project's own records, as a documented limit.
- **How it showed:** two proxies that each reached one of two owners both got the token and confirmed writes. After the partition, the higher session id, which begins with a clock value, chose the surviving slot.
- **Cause:** one of two owners sufficed, and their records were merged instead of decided.
- **Fix:** the state is a compare-and-swap register (CASPaxos) on three owners, and a reply to a write waits for two. With two agents a switch is the third (`internal/link/witness`). A ballot exceeds every promise that its proposer has seen, so clocks decide nothing within a visit.
- **Failed attempts:** an earlier design kept the merge under a majority. A minority's change could then win after the partition, and two agents had no majority. The first witness closed the link's bulk lane after its handshake, which only the lab test showed.
- **Cost:** two round trips for a connection's first change, and one for each later one. A proxy that reaches only one owner stalls that visit's emulators, and closes its logins after 50 s. Of n agents, two that are down stop 6/(n(n-1)) of the visits. The link protocol has version 4.
- **Test:** `TestRandomPartitionsNeverGiveAVisitTwoMachines`, whose clocks are hours apart; `TestMinorityCannotReplaceConfirmedWrites`; `TestVisitsWithTwoAgentsAndAWitness`.
