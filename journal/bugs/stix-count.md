# stix-count: a sighting counted one download four times

State: fixed

Found by an independent tester (a model), at 5e986ed4.

- **Cause:** the command, the shell, the downloader and the request each named the URL.
- **Fix:** a URL counts once for each session. An export remembers at least the last 250,000 such pairs.
- **Rejected:** counting only commands or only requests, since an emulator has no requests and a script no commands.
- **Test:** `TestDownloadIsOneSightingOfItsURL`.
