# last-2: a here-document that is typed ahead on a dumb terminal blocks later logins

State: open

- **Found by:** an independent tester (a model), as last-2, in 3 of 3 visits. It is what remains of [retype-4](retype-4.md).
- **How it showed:** during a drain, with `TERM=dumb` and an earlier write, a here-document was typed during `sleep 1`. The emulator refused it, and five later logins each opened no channel in 30 s.
- **Cause:** not traced. The copy presumably waits for a prompt that it has missed. No fix was attempted.
- **Test:** `test/knownissues/last/02_typed_ahead_here_document_blocks_login.py` is expected to fail.
