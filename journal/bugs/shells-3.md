# shells-3: Ctrl-C twice locks the visit out

State: fixed

Found by an independent tester (a model), as shells-3. After two Ctrl-C in one write, no handoff finished, and later logins closed after 50 s.

**Cause.** The emulator printed two prompts. A replay sent both keys at once, bash printed one prompt, and the replay waited for the second.

**Fix.** That of [shells-2](shells-2.md), at its cost. The second Ctrl-C follows the prompt of the first by 20 ms, since readline defers a signal that precedes its read.

**Tests.** `TestSignalKeysArePaced`, `TestReplayReproducesSignalKeys`.
