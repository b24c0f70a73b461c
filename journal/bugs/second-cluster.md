# second-cluster: an erased first controller with its original file founds a second cluster, which misses revocations and drains

State: fixed for a file that lists one controller

Found by an independent tester (a model), as tools-4 (wrong confirmation, security).

- **Steps:** A deployment began with one controller, and `config apply` added two. controller-1 still has the first file ("controllers read their files only at their first start"). It loses its data directory, and is started as the manual says.
  Nodes later restart or reconnect. The reproduction sets up that end state: three controllers, of which the first starts erased with a file that lists only itself.
- **Effect:** Two leaders, and `health` passes. `certificates revoke analyst` exits with 0 ("active on all 9 registered nodes"), while controller-1, a capture node and a proxy go on accepting the revoked certificate.
  `status` shows the other cluster's nodes as down. If controller-1 still had the founder's member ID, it panicked in etcd instead (seen once): the new cluster has the old one's ID.
- **Promise:** P140: a controller with an empty disk catches up or waits. P147: all nodes refuse a revoked certificate.
- **Cause, by reading:** `node/controller/etcd.go`, `startEtcd`, case 3 asks only the controllers of the local file. After the nodes' caches have restored an inventory with three, nothing compares the clusters, and
  `applyChange` confirms by `getDiskState`'s version, which the other cluster's controllers can satisfy. `cli/cluster.go`, `applyChange`, waits only for the members of the cluster that it reached.
- **Fix:** a lone controller that has founded a cluster compares the first settings of another lineage with the controllers that it has asked. If they name others, it discards its data and starts again: it joins their majority, or founds a cluster once all of them confirm that they have none. It has served no user by then, since most nodes must register first. A leader also asks each listed controller for its cluster's ID once a second, and sends its settings to one with another, which no node may ever poll. Each new cluster has a random ID, so that etcd refuses the messages of the old one.
- **Cost:** if the controllers that a node's cache names are gone for good, the founder waits for them until it is restarted with `--trust-disk`.
- **Left:** a file with two or more controllers, all erased, in a deployment that has since grown to over twice as many. The leader logs the second cluster as an error.
- **Repetitions:** 2 of 2 runs (5e986ed4, 00d00306), and the control passes.
- **Tests:** `TestErasedFounderWithItsFirstInventoryRejoins` and `TestErasedFounderTakesANodesSettingsOnlyAfterAskingTheirControllers`.
