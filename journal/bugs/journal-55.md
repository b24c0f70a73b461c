# journal-55: blind spots of the checker

State: open

The project had recorded these limits of `decoybench`.

**Fixed.** Decoys journal exit statuses and a CRC-32 of each upload, and the checker compares both, also in replays. An invalid run exits with 2.
Both formats gain optional fields, so stored evidence reads as before. A journaling decoy computes a CRC-32 of each upload.

**Tests.** `TestExitStatusesAreCompared`, `TestUploadIsRequiredFromItsLastOwnerOn`, and `TestBrokenBuildsFail/change_an_exit_status`.

**Open, not attempted.** SQL column descriptions and incomplete replies are not compared. Any value of a volatile command's replay may differ.
Capture nodes report their own sync times. A commit inside a reply is compared with its last byte.
