# journal-57: tests were narrowed

State: fixed

The project had recorded these gaps.

| Gap | Result |
|---|---|
| No takeover test loses a proxy and its slot together | `TestSessionsKeepTheirStateWhenTheirProxyAndSlotAreCutOffTogether` does. It found [machineloss-1](machineloss-1.md). |
| The handoff test translates no path | Bundled machines have the emulator's temporary names, so they need none. `test/e2e/attached_test.go` checks such a path on an operator's own machines. |
| nmap's host keys are the union of two scans | Kept: nmap encodes one key exchange in 512 wrongly, which a server must refuse. |
| The SMTP comparison sends RSET after a refused last chunk | Kept: the reference, Postfix 3.7, exits otherwise. |
