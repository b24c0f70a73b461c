# access-1: erased controllers accept a revoked operator until a node polls

State: fixed, as far as a reachable node has the revocation

Left by the fixes of [operator-7](operator-7.md) and [guards-5](guards-5.md), whose author (a model) recorded it.
The revoked key could read the settings, and make a change that a later restore undid.

- **Cause:** after an erasure, or a start of all controllers on backups, only the nodes' caches hold the revocations. No controller can tell that from a first start, or a backup from its own disk.
- **Two earlier fixes** held each call for 2.5 s, in which every running node polls. That left the key valid while every node with the revocation was down. A node also refuses settings of new controllers if it knows one of their authors as revoked, which stays.
- **Fix:** two majorities that intersect, as a second reader (a model) had proposed. `certificates revoke` fails unless most nodes besides the controllers have the revocation; it is in force all the same. A controller that starts without a running majority marks etcd's data as unverified. Users are refused until most of those nodes have registered after the mark, which each does only after it has returned its settings. The mark is in etcd, so it replaces the flag that controllers passed to those that joined them.
- **Cost:** after a start of all controllers, `status`, `drain` and the changes fail while half of the other nodes are down, also in a new deployment. The error has the counts. `health` and `flows` need no controller, and sessions are unaffected. `--trust-disk` on one controller serves users anyway, as before. An earlier reading rejected this cost; a right answer now comes first.
- **Other nodes** with an empty or old disk accepted the key until they reached a controller. Now every node that has no answer from controllers with verified data after 200 ms asks the other nodes at their metrics ports, until half of all have answered. Users' handshakes wait for the first round, for at most 3 s. Nodes' handshakes never wait, and are closed when their revocation arrives. An indexer refuses every query until it has that half.
- **operate-4:** a capture node took unsigned revocations from its peers, so a stolen capture key could lock others out. That mechanism is deleted. A node now believes only settings that a controller has signed, which are sent only if they add a revocation.
- **What stays:** a node other than an indexer that reaches neither a controller nor a node with the revocation accepts the key. Refusing would disable `health`, and the reading of the last capture node after a disaster. `pki/revoked.json` on the node closes the case. A controller's own metrics port does not wait.
- **Cost of that:** a start of all nodes without controllers makes each call half of the others, once.
- **Impossible:** a node that has lost its disk counts toward the majority, since at a first start none has one. The key is therefore accepted if all nodes of that majority have lost the revocation too.
- **Short-lived certificates, rejected:** a key that was revoked within its lifetime is still accepted. Renewal needs `ca.key`, which is kept offline, and erased controllers would renew the revoked key too.
- **Tests:** `TestControllersRefuseUsersUntilMostNodesHaveRegistered`, `TestRevocationIsConfirmedByAMajorityOfTheOtherNodes`, `TestErasedControllersRefuseARevokedOperatorBeforeTheFirstPoll`, `TestRestoredControllersRefuseARevokedOperatorBeforeTheFirstPoll`, `TestNodeRefusesSettingsOfAnAuthorThatItKnowsAsRevoked`. `TestRestoreDiscardsTheChangesOfARevokedOperator` covers `--trust-disk`. For other nodes: `TestErasedNodeLearnsRevocationsFromOtherNodes`, which replaces `TestRestartedNodeLearnsRevocationsFromItsPeer`, and `TestIndexerAnswersOnlyOnceItHasTheRevocations`.
