# refused-program-2: views keep some reports of a refused command

State: fixed

- **Found by:** reading, during the fix of refused-program.
- **How it shows:** a paused host runs a refused command. Views keep its programs and files if it overlapped another input, followed an emulated `sleep`, had partly run, had no substitute, shared its slot or moved between proxies. Its changes of earlier files, its egress, and its matches in `--command` and `--file-hash`, always stay.
- **Cause:** a host attributes a report to a command by time. In those cases a `discard` could hide the evidence of an input that took effect, so the proxy logs none.
- **Not attempted:** attribution by process ancestry.
- **Test:** the cases of `TestFollowersRunOfARefusedCommandIsDiscarded` that expect no `discard`. None covers a sleep, a partial run, a missing substitute or a move.

## Later fix

[Reports name their leg](../attribution.md), and only a promoted leg's are shown. A follower that ran a refused command is never promoted. Test: `TestReportsAppearOnceAndOnlyAfterTheirLegIsPromoted`.
