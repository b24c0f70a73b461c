# last-1: a typed non-ASCII key changes a write or blocks later logins

State: open

- **Found by:** an independent tester (a model), as last-1, in 9 of 9 visits. 3600eb2 has it too.
- **How it showed:** during a drain, on an xterm without `LANG`, a confirmed continuation line `été` read back as `té`. After Cyrillic text that was typed key by key, five later logins each opened no channel in 30 s. `LANG=C.UTF-8` or a free slot avoids both.
- **Cause:** the emulator inserts the bytes, but the slot's readline takes them as Meta keys in the C locale. Byte 0xd0 starts a history search that consumes Enter. The fix of [signals-4](signals-4.md) covers only retyped lines.
- **Not attempted:** replaying such keys as a paste. Separately, a copy that misses a prompt needs a bound, since it blocks the visit's logins.
- **Test:** `test/knownissues/last/01_typed_non_ascii_key_changes_write.py` is expected to fail.
