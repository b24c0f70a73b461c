# exports-1: the loser of a handoff repeated a file that had two versions

State: fixed

- **Found by:** an independent tester (a model), as exports-1, in 6 of 102 sessions. It is a regression of the fix of [outages-1](outages-1.md).
- **How it showed:** two machines competed while the trigger wrote a script and appended to it. `export cowrie` had each version twice.
- **Cause:** a report was compared only with the latest one of its path.
- **Fix:** each report of the loser during the competition also pairs with one equal report of another machine. The later one is omitted.
- **A regression of that fix:** a paired report became the latest of its path, so a version that the winner wrote again was omitted. A tester saw that in 2 of 27 sessions. `TestVersionThatTheWinnerWritesAgainFollowsADuplicate` fails without its correction.
- **Cost:** none measured.
- **Test:** `TestEachVersionThatTwoCompetitorsWriteIsInTheFeedOnce` fails without the fix. The script then had 0 wrong sessions of 72, of which 12 had a `discard`.
