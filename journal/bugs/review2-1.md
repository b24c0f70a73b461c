# review2-1: the echo of the key 1 waited 250 ms on a third-party Telnet decoy

State: fixed

Found by an independent tester (a model). The second fix of [public-5](public-5.md) caused it, and no release had it.
That of [core-3](core-3.md) also held every echo for 30 ms, as an unfinished line. Output for a line that is still being typed no longer waits (`TestEchoOfAThirdPartyDoesNotWaitForItsLine`).

- **Symptom:** a median of 294 ms for that key, against 43 to 78 ms.
- **Cause:** output that ended in the start of a link address waited for the rest, even one digit.
- **Fix:** with a Telnet framing, it waits only if it has a separator of that address too.
- **Cost:** there, an address that is split within its first part passes.
- **Test:** `TestEchoOfADigitDoesNotWaitForAnAddress`.
