# write-during-scan: a file that was written during a scan kept its replay's time

State: fixed

- **Found by:** CI, on e81f61d. One file of `TestFileTimesSurviveALateReplay` was 14 s late.
- **Cause:** the next interval of [known-3](known-3.md) began after the scan for the previous one, so neither covered a running program's write during that scan. This fits the failure, which ten runs of variants did not repeat.
- **Fix:** the interval begins before the scan.
- **Rejected:** sending the original time with every input, in case a paused host reads a timely one late. No run showed that case.
- **Cost:** a restored time can be later by the duration of one scan.
- **Test:** `TestFilesWrittenDuringAScanGetTheirOriginalTimes` failed in 5 of 10 runs without the fix, and in none of 30 with it.
