# terminals-3: a refused command that was typed ahead again lost the visit's writes

State: fixed

- **Found by** an independent tester (a model), as terminals-3.
- **Symptom:** while no handoff succeeded, `history -c` was entered twice between two writes, the second time before the prompt.
  Later logins were closed with "the machine with the visit's writes is lost".
- **Cause:** equal lines of one exchange had to be refused before its end, or the refusal counted as unrepeatable. A terminal's exchange
  ends at the next prompt, before its type-ahead has run.
- **Fix:** that rule applies only to batches without a terminal. On a terminal each refused line gets its own substitute.
- **Second cause:** the refused line was found by its text. If only one of several equal typed-ahead lines was refused, another could
  get the substitute: the slot lacked a confirmed write, and had the refused one.
- **Second fix:** a refusal has the offset of its Enter key among the terminal's keys, as in [unknown-line](unknown-line.md).
- **Cost:** after type-ahead, a refusal scans the whole transcript.
- **Test:** the case `equal line typed ahead` of `TestNextLoginHasTheWritesAroundARefusedTerminalLine`, and `TestNextLoginOmitsOnlyTheRefusedOneOfEqualLines`.
