# write-during-scan: a file that was written during a scan kept its replay's time

State: fixed

- **Found by:** reading, in the search for the cause of [paused-input](paused-input.md). It was wrongly taken for that cause.
- **Cause:** the next interval of [known-3](known-3.md) began after the scan for the previous one, so neither covered a running program's write during that scan.
- **Fix:** the interval begins before the scan.
- **Cost:** a restored time can be later by the duration of one scan.
- **Test:** `TestFilesWrittenDuringAScanGetTheirOriginalTimes` failed in 5 of 10 runs without the fix, and in none of 30 with it.
