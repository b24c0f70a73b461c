# journal-9: sessions stall for 30 s when a full host is paused or loses power

State: open

The project had recorded this limit.

The proxy waits for the grace period, since a failover would close every session whose slot cannot be replayed.

No fix has been attempted. Left to try: an early failover of only those sessions that can be replayed.
`test/knownissues/journal/09_paused_full_host_stalls_sessions.py` is expected to fail.
