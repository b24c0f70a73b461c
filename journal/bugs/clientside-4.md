# clientside-4: after an SFTP packet of an unknown type, an EOF never ended the channel

State: fixed

- **Found by** an independent tester (a model), as clientside-4. The fix of transfers-1 had caused it.
- **Cause:** each packet opened an exchange, and an EOF waits for those. sftp-server does not answer an unknown type.
- **Fix:** such a packet is logged, opens no exchange, and reaches no server. The emulator ignores it too.
- **Failed attempt:** passing it on. sftp-server then leaves the requests behind it in its buffer, so a replay stalled.
- **Cost:** requests behind such a packet are answered at once, while under sshd they can wait for further input.
- **Test:** `TestIgnoredSFTPRequestDelaysNoEOF`.
