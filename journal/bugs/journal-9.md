# journal-9: sessions stall for 30 s when a full host is paused or loses power

State: open

The project had recorded this limit. It has no script.

The proxy waits for the grace period, since a failover would close every session whose slot cannot be replayed.

No fix has been attempted.
