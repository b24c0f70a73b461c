# review2-4: a Telnet client that had refused echo lost output that repeated its line

State: fixed

Found by an independent tester (a model). The fix of [outside-7](outside-7.md) caused it, and no release had it.

- **Symptom:** after `stty -echo`, `cat` printed nothing for a typed line, 6 of 6.
- **Cause:** a decoy marks output that equals the typed line as echo, and the filter removed all of that.
- **Fix:** the filter removes only what directly follows one of bash's prompts, and matches a line that this prompt can have read.
- **Cost:** such a client sees the echo after a prompt of its own. With the terminal's echo off, a first line of output is still lost if it equals a line from before the latest prompt.
- **Test:** two sequences in `TestShellOfARefusingClientHasNoEcho`.
