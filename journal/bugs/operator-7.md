# operator-7: the documented restore of controllers loses settings

State: fixed

Found by an independent tester (a model), as operator-7, operator-8, operator-9 and operator-16.

After erased controllers, a revoked certificate worked again (operator-7), `rules apply` distributed the first inventory (operator-8), `config apply` confirmed a version that all nodes ignored (operator-9), and drains vanished (operator-16).

- **Cause:** new controllers started from their first files, and any change made those the newest settings.
- **Fix:** controllers sign the settings, and nodes return their cached copy to controllers that lack it. The settings record what operators have set since the loss, and all else comes from the newest copy, in any order of arrival. Nodes also keep every revocation that they have seen. Where no signature is valid, only `config apply` may come first, and it overtakes the reported versions.
- **Rejected:** unsigned copies would let a proxy that attackers control set the retention. Waiting for the nodes before the first change fails whenever they are down.
- **Remaining:** see [access-1](access-1.md).
- **Cost:** about 700 bytes in each poll's reply. Settings and caches have new optional fields.
- **Tests:** `TestErasedControllersRestoreTheNewestCachedSettings`, `TestNodeCannotForgeSettings`, `TestSettingsOfAnEarlierAuthorityAreOvertaken`.
