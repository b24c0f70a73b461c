# fences-4: a stopping former owner closed moved sessions through a stopped switch

State: fixed

Found by an independent tester (a model), as fences-4: 18 of 40 clients, after SIGTERM to a hung proxy.

- **Cause:** The shutdown sent each FIN before the capture nodes' fence had arrived, and the stopped switch's kernel passed it.
- **Fix:** With several switches, a shutdown first makes one more record of the session durable, which a fence prevents. Otherwise its close is silent.
- **Cost:** Such a shutdown takes up to 1 s longer. If the log is unreachable, the switches reset its clients instead.
- **Test:** `TestStoppingFormerOwnerClosesNoMovedSession`.
