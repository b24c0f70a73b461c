# echoes-3: a refusal hides the only logged copy of an earlier file

State: fixed

- **Found by:** an independent tester (a model), as echoes-3. It is what remains of [verdicts-1](verdicts-1.md).
- **How it showed:** with `return_ttl: 0s` and a paused full host, a refused command moved a new file to another file system, or recreated it. Views omitted that copy, which the log has. With default settings, nothing was refused.
- **Cause:** presumably the copy is the refused command's own file, and the original was gone before its report. A refused `rm` likewise left the original unrecorded.
- **Test:** none, since the trigger depends on timing. No fix was attempted.

## Later fix

[Reports name their leg](../attribution.md), and only a promoted leg's are shown. The emulator reports the original file before its reply. Test: `TestReplyHasTheFilesThatItsCommandWrote`.
