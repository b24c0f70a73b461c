# limits-3: four slow snapshots stopped all archives of their host

State: fixed

- **Found by:** a model whose programs held write leases on files in `/dev/shm`.
- **How it showed:** another source's visit had no archive 30 s after it had left, and was lost with the host. Nothing was logged.
- **Cause:** the guest's `open` waited 45 s for each lease, and one source could hold all four encoders.
- **Fix:** a source takes one snapshot at a time on a host. Its other jobs wait for a second, and are then refused and repeated. The guest opens files with `O_NONBLOCK`, and a lease fails the snapshot at once.
- **Cost:** the snapshots of one source's visits on one host are serial, at about 4 ms for a shell and 0.1 to 0.25 s for a database. A visit that holds a lease has no archive until the kernel has broken that, after 45 s.
- **Left:** the holder still gets `SIGIO`, as from any reader. Four sources with a gigabyte each delay other snapshots for as long as theirs take.
- **Test:** `TestSlowSnapshotsOfOneSourceDelayNoOther`, `TestLeasesFailASnapshotAtOnce`.
