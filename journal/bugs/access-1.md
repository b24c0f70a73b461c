# access-1: erased controllers accept a revoked operator until a node polls

State: open

Fixed for controllers. Open for another node that is replaced while they are down.

Left by the fixes of [operator-7](operator-7.md) and [guards-5](guards-5.md), whose author (a model) recorded it.
The revoked key could read the settings, and make a change that a later restore undid.

- **Cause:** after an erasure, or a start of all controllers on backups, only the nodes' caches hold the revocations. No controller can tell that from a first start, or a backup from its own disk.
- **Two earlier fixes** held each call for 2.5 s, in which every running node polls. That left the key valid while every node with the revocation was down. A node also refuses settings of new controllers if it knows one of their authors as revoked, which stays.
- **Fix:** two majorities that intersect, as a second reader (a model) had proposed. `certificates revoke` fails unless most nodes besides the controllers have the revocation; it is in force all the same. A controller that starts without a running majority marks etcd's data as unverified. Users are refused until most of those nodes have registered after the mark, which each does only after it has returned its settings. The mark is in etcd, so it replaces the flag that controllers passed to those that joined them.
- **Cost:** after a start of all controllers, `status`, `drain` and the changes fail while half of the other nodes are down, also in a new deployment. The error has the counts. `health` and `flows` need no controller, and sessions are unaffected. `--trust-disk` on one controller serves users anyway, as before. An earlier reading rejected this cost; a right answer now comes first.
- **What stays:** a switch, proxy, agent or indexer with an empty or old disk accepts the key until it reaches a controller. A capture node also asks its peers. Doing that for every role is unfinished: it needs a call between all kinds of nodes. Refusing users instead would disable `health` on a new node that cannot reach the controllers, and would miss an old disk. A `pki/revoked.json` on the node closes the case.
- **Impossible:** a node that has lost its disk counts toward the majority, since at a first start none has one. The key is therefore accepted if all nodes of that majority have lost the revocation too.
- **Short-lived certificates, rejected:** a key that was revoked within its lifetime is still accepted. Renewal needs `ca.key`, which is kept offline, and erased controllers would renew the revoked key too.
- **Tests:** `TestControllersRefuseUsersUntilMostNodesHaveRegistered`, `TestRevocationIsConfirmedByAMajorityOfTheOtherNodes`, `TestErasedControllersRefuseARevokedOperatorBeforeTheFirstPoll`, `TestRestoredControllersRefuseARevokedOperatorBeforeTheFirstPoll`, `TestNodeRefusesSettingsOfAnAuthorThatItKnowsAsRevoked`. `TestRestoreDiscardsTheChangesOfARevokedOperator` covers `--trust-disk`. The open case has no test.
