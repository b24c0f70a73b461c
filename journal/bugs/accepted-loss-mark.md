# accepted-loss-mark: replacing the capture machines removes the mark of an accepted loss

State: fixed

Found by an independent tester (a model), as tools-3 (wrong evidence, minor).

- **Steps:** A session's end is lost with two disks, and the operator runs `capture accept-loss`. Later each capture node is replaced in turn with an empty directory, with `health` in between.
- **Effect:** The transcript loses its `! gap: later records may be missing`, and reads as a whole session.
- **Promise:** P28: "transcripts still mark their gaps, and the end of each earlier session that has no close" (`docs/runbook.md`).
- **Cause, by reading:** `Manifest.AcceptanceTime` is set only in `capture/node/audit.go`, `acceptLoss`. Releases reach new nodes, but that time does not. By reading, `capture retire` drops it too.
- **Fix:** A node's status has that time. Each node keeps the latest that it reads, in its repair passes and before it has caught up.
- **Repetitions:** 2 of 2 runs (5e986ed4, 00d00306), and the control passes.
- **Test:** `TestAcceptanceOutlastsItsNodes`, which was the expected failure.
