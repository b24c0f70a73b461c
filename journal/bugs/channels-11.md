# channels-11: reconnecting reset a source's low-space rate limit

State: fixed

Found by an independent tester (a model), as channels-11. One client added 36 MiB in 20 s at a limit of 8 KiB/s.

- **Cause:** A source's debt ended with its last stream, and each new connection logs a receive buffer before it waits.
- **Fix:** The debt stays until it is paid. A connection that would wait for over 10 s is reset before anything is acknowledged.
- **Cost:** Those refusals, while space is low. They are counted with the cause `capture`, and not logged.
- **Test:** `TestDebtOutlivesTheStreamsOfItsSource`.
