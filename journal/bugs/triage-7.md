# triage-7: one session made an indexer and each export need gigabytes

State: fixed

Found by an independent tester (a model), at 5e986ed4.

- **Symptom:** 500 files and 8,000 commands of one session, 150 KB of input, took an indexer to 1,220 MiB and `export cowrie` to 1,643 MiB.
- **Cause:** each item of a page carried its session's summary with 38 KB of reports. Five other reads held whole sessions: a filter's earlier activity, retractions, released reports, an index's reset, and a backtest's page of sessions.
- **Fix:** a page has each summary once, without reports. Those reads hold at most two chunks of 32 MiB. A feed pages a newly selected session by time, a backtest halves its page until it fits, and the others stream the log. Exports of sessions keep their records' headers in their temporary file.
- **Cost:** a reset reads its sessions twice. Each page of a long session's earlier activity reads that session again. Indexers and commands of different releases cannot exchange a feed.
- **Remains:** a backtest holds one session whole.

Peak resident memory in MiB, one run each, with one indexer on a busy 32-core AMD EPYC VM:

| Commands | Files | Indexer | `cowrie` | `cowrie --output` | `stix` | `bundle` | `pcapng` | `files` | Backtest |
|---|---|---|---|---|---|---|---|---|---|
| 8,000 | 500 | 84 | 66 | 69 | 61 | 74 | 71 | 71 | 58 |
| 80,000 | 5,000 | 178 | 145 | 233 | 137 | 173 | 174 | 166 | 160 |
| 10 sessions of 80,000 | 1,000 | 242 | 202 | 336 | 187 | 152 | 306 | 304 | 196 |

With 20,000 files, and before the headers were moved to the file, the last row had 423 for `pcapng` and 421 for `files`.

**Tests:** `TestEncodedFeedHasEachSummaryOnce`, `TestEarlierActivityOfALongSessionIsPaged`, `TestHistoriesExceedAChunkOnlyForOneSession`, `TestLongSessionIsAppliedAgainInChunks`.
