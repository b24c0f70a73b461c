# guest-clock: an external machine's clock can be ahead

State: fixed

Found by an intermittent failure of `TestGuests/operator's_guest`, whose guest showed the next second.

**Cause.** The agent rounded the time that it set to the nearest second, so it was up to 0.5 s in the future.

**Fix.** It sets milliseconds. The test is unchanged.

**Cost.** None.
