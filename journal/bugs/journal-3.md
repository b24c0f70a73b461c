# journal-3: two acknowledged writes of a split visit raced

State: fixed

- **Found by:** the project's own records, as journal-3.
- **How it showed:** an emulator and a slot both confirmed a write, and one was lost.
- **Cause:** a write was announced beside its input, and no reply waited for that.
- **Fix:** `AdmitOutput` holds the reply until the owners have decided. An emulator can withdraw the slot only if no other session has written, and a slot can get a writer only while the record names it. The loser closes without a reply.
- **Cost:** one round trip for each write of an emulator whose earlier writes are already in a slot.
- **Test:** `TestRacingWritesOfASplitVisitHaveOneWinner`.
