# upgrade-1: a full host ignores a raised `return_ttl` for existing visits

State: open

Found by an independent tester (a model), as upgrade-1, in one run. After a raise from 15 s to 10 min and an agent's outage of 50 s, 3 of 6 visits were refused. The control lost none.

**Cause,** by reading: the host stores the value when it creates the slot.

No fix is applied, and no test shows it yet.
