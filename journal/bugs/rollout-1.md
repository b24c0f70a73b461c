# rollout-1: the upgrade from 151484b starts every visit again

State: no fix possible

- **Found by:** an independent tester (a model), as rollout-1.
- **How it showed:** a visitor that returned after the upgrade was served without its files, accounts or tables. Its `boot_id` had changed too.
- **Cause:** 151484b keeps slots and visit records only in memory, and documents their loss at a restart. The new build has nothing to read. It also replaces the persona's literal boot ID.
- **Change:** the upgrade steps state both effects. In the same test, an upgrade from 3600eb2 kept every visit's writes.
