# access-1: erased controllers accept a revoked operator until a node polls

State: open

Left by the fixes of [operator-7](operator-7.md) and [guards-5](guards-5.md), whose author (a model) recorded it.
For about a second, the revoked key could read the settings, and make a change that a later restore undid.

- **Cause:** only the nodes' caches hold the revocations then, and calls did not wait for them.
- **Fix:** a controller that starts without data holds each call of an operator or analyst until all nodes have registered, or for 2.5 s, in which every running node polls. It then checks the certificate again. A node also refuses settings of new controllers if it knows one of their authors as revoked, and `status` shows that.
- **Second fix:** controllers that all started on backups did not wait at all, so they accepted the key until the first poll even while every node was running. They now hold calls for the whole 2.5 s, since a backup's registrations are old too. A controller that joins them in that time does the same. No controller can tell a backup from its own disk, so this applies to each start without a running majority.
- **Still open:** while every node that has the revocation is down or cut off, the controllers accept the key. No such node applies its changes.
- **Why they cannot know:** their files, disks and messages then equal those of a first start, or of a restart, at which that key is valid. They can only refuse every key, valid ones too.
- **Short-lived certificates, rejected:** they bound the age of a usable key, and do not close the case: a key that was revoked within its lifetime is still accepted. Renewal needs `ca.key`, which is kept offline. If controllers renewed certificates instead, erased ones would renew the revoked key too, for the same reason that they accept it. A lifetime of days would also lock out an honest operator during the very recovery in which this occurs. Certificates already end after two years.
- **What an operator can do:** `config apply` resends `pki/revoked.json`, so it should be the first call after an erasure or a restore.
- **Cost:** the first calls after a first start or an erasure take up to 2.5 s longer if a node is down.
- **Tests:** `TestErasedControllersRefuseARevokedOperatorBeforeTheFirstPoll`, `TestRestoredControllersRefuseARevokedOperatorBeforeTheFirstPoll`, `TestNodeRefusesSettingsOfAnAuthorThatItKnowsAsRevoked`. `TestRestoreDiscardsTheChangesOfARevokedOperator` expects the open case.
- **Second reader** (a model, by reading): Not agreed. The argument covers waiting for one node. Controllers without data could refuse users until a majority of the inventory has registered, if a revocation is confirmed only once a majority has stored it. The cost is a flag like `--trust-disk` for a deployment that has lost that many. Agreed only where those disks are lost too.
- **Not built:** that majority. It is possible, and would close the case unless most nodes have lost their disks too. But a revocation would then fail while half of the nodes are down. So would `status`, `drain` and `config apply` after each start of all controllers, in the very outage that they are needed for, and in every new deployment until most of its nodes run.

**Review of the options** (another model, by reading). A fix is impossible while every copy of the revocation is unreachable, unless valid keys are refused too. The majority rule is that trade, so it is a decision, not an amount of work.
