# shells-2: a command right after Ctrl-C is confirmed, and the next login lacks its write

State: fixed

Found by an independent tester (a model), as shells-2, with `\x03echo second >> f\r` in one write at a prompt.
`echo a\x03` in one write, which was reported under shells-10, prevented every handoff.

**Cause.** The emulator handles each key before the next. A slot delayed only a Ctrl-C that began a message, and no key after it.
Its terminal discarded the unread keys before the signal, and bash lost those that arrived while it handled SIGINT.

**Fix.** At a prompt, a slot's terminal gets Ctrl-C, Ctrl-Z and Ctrl-\ as messages of their own, 50 ms after the echo of the earlier keys.
The keys after Ctrl-C wait for its prompt. A running program's input is not split, and waits only once for a prompt that does not come,
so binary data keeps its speed.

**Cost.** This applies after a handoff too. Each Ctrl-C inside a batch of keys takes about 50 ms, or up to 1 s if their echo is missing.
If no prompt answers it, the connection's next keys wait once, for up to 250 ms in a program and 1 s at readline's prompt.
The start of a program is still covered only by the 50 ms.

**Tests.** `TestSignalKeysArePaced`, `TestReplayReproducesSignalKeys`.
