# record2-4: a scan of the transcript stalled SQL sessions after each pause

State: fixed

Found by an independent tester (a model). It reported the stall without a fault as record2-5. 5e986ed4 stalled only once.

- **Symptom:** after an import of 6 MB, `SELECT 1` took 3 to 6 s after each pause. Cuts of 0.2 s on the hosts' links hung 8 of 12 sessions for over 30 s.
- **Cause:** each new archive asked whether the session could still fail over. That judged the whole transcript again under the relay's mutex, with patterns that took 2 s for each MB on a loaded machine. The stall made the slot idle, which caused the next archive.
- **Fix:** each answered input is judged once, and only the unanswered end again. Loops over words replace the four patterns without a literal prefix: `BenchmarkDeterminismOfAnImport` went from 0.5 to 9 MB/s at a load average above 100. `SELECT 1` then took 0.02 s.
- **Cost:** a successor judges the transcript once more, since the result is in no checkpoint.
- **Test:** `TestEachAnsweredInputIsJudgedOnceForAFailover`. `TestWordsAreJudgedAsByTheirPatterns` compares the loops with the patterns on 200,000 generated statements.
