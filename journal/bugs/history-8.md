# history-8: clients hang if no proxy answers in the 2.2 s after their proxy's death

State: fixed

Found by an independent tester (a model), as history-8. Clients that only read got neither a reply nor a reset in 45 s.

**Cause.** The switch sent four challenges, whether or not anyone could answer them with a reset.

**Fix.** At its start, after a loss and when a proxy answers again, a switch compares its entries with the proxies' sockets. It challenges flows
without one, with backoff, and counts only rounds in which a proxy could reset them. Sockets are compared rather than sessions,
since a closed session's kernel may still be delivering its output.

**Cost.** A client whose connection ended through another switch can get up to nine stray SYN-ACKs after such an event.

**Test.** `TestReadingClientsAreResetAfterRecovery`.
