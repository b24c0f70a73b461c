# journal-18: a second silent capture machine prevents a takeover

State: open

The project had recorded this limit. An independent tester (a model) reproduced it, as journal-18.

The backup must read all machines but one, or it could miss acknowledged input. Busy sessions are reset by design, as the promises allow.

The fence at the capture nodes does not help. A writer may use any two machines, so the two silent ones can hold a later record of the session, and the
others look the same as if they did not. Resuming would then void acknowledged input.

**Left to try.** With four or more machines, the first record after a checkpoint could also wait for the backup, or for a second machine besides the proxy's own.
That adds work to most exchanges, and stops a proxy that reaches only one other machine, which serves today.

No fix has been built. `test/knownissues/journal/18_paused_capture_prevents_takeover.py` is expected to fail.
