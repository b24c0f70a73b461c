# outside-7: Telnet ignores two options that it has negotiated

State: fixed

- **Found by** an independent tester (a model), who compared the adapter with RFC 857, RFC 859 and inetutils-telnetd 2.4.
- **Symptom:** a client that refused `ECHO` saw none at the login, and then saw its commands echoed. `STATUS SEND` got no answer.
- **Cause:** the terminal always started with echo, and only subnegotiations of the client's options were read.
- **Fix:** the adapter answers the status in telnetd's order. For a client that has refused echo at its login, it removes the output that a decoy has marked as echo, if that [follows a prompt](review2-4.md) and starts as a typed line does. The comparison keeps the first line of output after `stty -echo`, which has the same mark.
- **Rejected:** starting the terminal without `ECHO`. That is exact, but the emulator escalates for it, so every such bot would take a slot. On a dumb terminal, decoys also find the prompts between pipelined lines by their echo.
- **Wrong guess:** that `DONT ECHO` also acts later. At a prompt, readline restores the earlier setting, so the real server goes on echoing too.
- **Left:** `stty` shows `echo`, and `stty echo` has no effect. The kernel's echo of lines that are typed during a command is sent. The log has the removed echo.
- **Tests:** `TestShellOfARefusingClientHasNoEcho` and `TestStatusListsTheEnabledOptions`.
