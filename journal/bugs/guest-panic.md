# guest-panic: a corrupt snapshot makes a guest panic or hang after every reset

State: fixed

- **Found by:** CI, on b3f79f7 and 20773d7, with QEMU 7.2's software emulation.
- **How it showed:** on b3f79f7, `vm-1` of `TestGuests` had the same kernel fault at 10 s of guest time after two consecutive resets, and never served. On 20773d7, its sandboxes did not start, and then it fell silent.
- **Cause:** the agent saved the snapshot by migrating the running guest. With software emulation, QEMU before 9.0 does not mark a page dirty again when a write goes through an existing TLB entry (its commit "physmem: Fix migration dirty bitmap coherency with TCG memory access"). The snapshot then has stale pages, and every reset loads it.
- **Evidence:** the guest's memory after the migration was compared with that of a QEMU that had loaded the snapshot.

  | Guest | Snapshots | With stale pages |
  |---|---|---|
  | Writes in a loop, running, 3 dirty bitmap syncs | 27 | 0 |
  | The same, 4 syncs (provoked by a `downtime-limit` of 10 ms) | 23 | 23, with 28 to 107 pages each |
  | The same settings, stopped first | 50 | 0 |
  | The bundled guest, running; 16 took 4 syncs | 48 | 0 |

  The two failed snapshots were not kept, so their corruption is an inference.
- **Fix:** the agent stops the guest before the migration. The snapshot omits the run state, so that a process without a monitor resumes it.
- **Cost:** none seen. A snapshot does not outlive its agent, so no format changes.
- **Test:** `TestSnapshotIsOfAStoppedGuestAndResumes`. It fails without either half of the fix.
