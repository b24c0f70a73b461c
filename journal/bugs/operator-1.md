# operator-1: any `drain` destroys the slots of hosts that have `protocols: []`

State: fixed

Found by an independent tester (a model), as operator-1.

3 of 3 sessions closed, and departed visits lost their files.

- **Cause:** hosts were compared with `reflect.DeepEqual`. YAML gives an empty slice, and gob gives nil.
- **Fix:** `DecoyHost.IsEquivalent` compares canonical forms. Writing out a default or reordering a list had the same effect, and is covered.
- **Cost:** none.
- **Test:** `TestOnlyAChangedHostIsReplaced`.
