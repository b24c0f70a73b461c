# fin-during-write: a FIN during a reply drops pipelined SFTP writes

State: fixed

- **Found by:** CI, on 3f4792a, in `TestPipelinedSFTPWritesPrecedeTheEndOfInput`.
- **How it showed:** 63 of 150 unconfirmed writes before a FIN applied, as in [transfers-1](transfers-1.md).
- **Cause:** that fix covered a reply that starts after the FIN. One that was being written still failed, which ended the session. The failed run was not traced.
- **Fix:** both cases have the same result.
- **Test:** `TestFINDuringTheWriteOfAnSFTPReplyKeepsTheSession`.
