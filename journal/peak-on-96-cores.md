# The peak on 96 cores

## Question

Does `peak.yaml` at scale 1 reach 99.5% on separate machines with 96 cores in all, and if not, which role or link saturates?
One 32-core machine cannot answer that: it carries a quarter of the peak, over loopback. The visit store and the commits to a
standby have also never crossed a real network, where each packet costs about 100 µs of a tunnel's CPU time.
