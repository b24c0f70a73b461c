# history-4: clients hang if their proxy restarts while the switch's process is down

State: fixed

Found by an independent tester (a model), as history-4. Clients that only read got neither a reply nor a reset in 45 s.

**Cause.** A switch noticed a restart only by the incarnation in its memory.

**Fix.** At its start, after a loss and when a proxy answers again, a switch compares its entries with the proxies' sockets. It challenges flows
without one, with backoff, and counts only rounds in which a proxy could reset them. Sockets are compared rather than sessions,
since a closed session's kernel may still be delivering its output.

**Cost.** A client whose connection ended through another switch can get up to nine stray SYN-ACKs after such an event.

**Test.** `TestReadingClientsAreResetAfterRecovery`.
