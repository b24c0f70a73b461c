# fleet-8: a slot from a database's pool contradicted the visit's earlier shell

State: fixed

- **Found by:** an independent tester (a model), at an address with several services.
- **How it showed:** after a handoff through PostgreSQL, `ps` showed its server as 9756 and no longer as about 500. `/lost+found` and `/var/lib` dated from 1970.
- **Cause:** a pool starts its server before the slot has an address, from which the imitation's PID was derived. The template's layer had undated parent directories, which cover the image's.
- **Fix:** databases have the same PIDs on every address, and each start gives them those. A restore keeps the PID of the main process. The layer has the image's directories, and a data directory gets the image's time back after a start or a seed.
- **Options:** serving a shared machine from the shell's pool keeps the PIDs varied, but adds a start of 0.3 s to each handoff of a database session. Hiding the real processes behind imitations would break `kill` and `postmaster.pid`.
- **Cost:** the PIDs of databases no longer differ between addresses. Those of a pool's servers never did. Each host builds its templates once more.
- **Left:** the overlay reports another link count and size for a directory that is in two layers, such as `/var/lib` after a start. It does so after any write of the visit too. A restored PostgreSQL has other PIDs for its workers.
- **Tests:** `TestRealDatabasesShowWhatTheirImitationsHaveShown`, `TestRestoredDatabasesKeepTheirPIDsAndStartTimes`.
