# signals-4: a retyped line loses non-ASCII text after a Tab

State: fixed

Found by an independent tester (a model), as signals-4. During a drain, a pasted `echo 'a<Tab>éz' >> f` was confirmed, and the next login read `a<Tab>z`.

**Cause.** Since [shells-6](shells-6.md), the keys that insert a control character end in Ctrl-E.
In the C locale, readline takes a non-ASCII byte after a command key as a Meta key.

**Fix.** Each run of non-ASCII text in a retyped line is sent as a bracketed paste.
On a terminal without prompt marks, a line without control characters is sent unchanged, since readline may not be its reader.

**Failed attempt.** With a paste only after those keys, 1 or 2 of 27 concurrent logins still failed, on Cyrillic lines with Backspace or a completion key.

**Cost.** 12 bytes for each such run.

**Test.** `TestNextLoginHasTheWritesOfLinesWithControlKeys`, case "non-ASCII after a Tab".
