# restore-storm: a login times out while many suspended slots are restored

State: open

- **Found by:** one run of an independent tester's (a model's) promise check on b3f79f7, beside CI, at a load average above 100 on 32 cores.
- **How it showed:** about 40 s after a full host's restart, all visits returned together. Three SQL logins were closed with "the decoy host does not answer opens within 35s". The check did not try them again, so whether their writes survived is unknown.
- **Cause:** presumably the queue of slots to restore. Other logins took up to 39 s.
- **Not attempted:** extending an open's timeout while the host makes progress.
- **Test:** none.
