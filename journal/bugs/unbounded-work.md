# unbounded-work: rekeys and a deep `cp -r` are not charged to their client

State: open

Found by an independent tester (a model), as leads of the area channels. Four connections that repeated `hostkeys-prove` used 3.5 cores
of a proxy, and three that rekeyed 1.4. A deep `mkdir -p` and `cp -r` added 273 MiB to two cheap hosts before it escalated.

No fix has been attempted, and no test shows them. Left to try: a rate limit on each source's signatures, and `ReserveMemory`
for each level of a recursion.

The gate's `earlyInput` was suspected too. By its code, it holds two generations of 16 MiB, and charges 2 KiB more for each segment.
