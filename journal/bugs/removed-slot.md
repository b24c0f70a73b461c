# removed-slot: an outdated owner blocked every login of a visit

State: fixed

- **Found by:** `TestModel` in `slotarchive`, in about one of 300 seeds, once its logins removed lost slots as a proxy does. It was not shown on a running cluster.
- **How it showed:** without any further fault, each login waited until its timeout, and reported that no majority answered.
- **Cause:** one owner had missed the removal of the slot, and so granted no token. It had since promised a higher ballot to a proposer that crashed, and so ignored the newer record that logins carried to it. A login asks the owners for the token in their order, and waited for that one.
- **Fix:** a login skips such an owner, as it does an unavailable one. It still needs the token of a majority.
- **Test:** `TestOwnerThatHasMissedASlotsRemovalBlocksNoLogin`.
