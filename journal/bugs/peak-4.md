# peak-4: full hosts get very different numbers of visits

State: open

- **Found by:** an independent tester (a model), on 224 cores. Full hosts got 207 to 1,923 handoffs. The busy ones retained up to 1,469 visits and suspended about 3,500, while others had 192.
- **Cause, by reading:** in `computeCost`, any number of retained visits costs at most as much as 6 ms of a host's tail latency, and suspended ones cost nothing. Those VMs differed by more.
- **Not tried:** a cost for recent suspensions. Any weight trades unnoticed handoffs against restores, and only machines that differ can show which is better.
- **Expected failure:** `TestKnownIssueOfAFastHostThatGetsAllVisits`.
