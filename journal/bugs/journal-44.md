# journal-44: with fewer than two capture machines, nothing is answered

State: no bug

The project had recorded this limit. The first promise requires it.
