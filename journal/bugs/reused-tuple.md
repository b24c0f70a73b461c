# reused-tuple: `TestGate` intermittently could not bind its port

State: fixed

The whole suite showed it once under load: `bind: address already in use`.

**Cause,** by reading: parallel tests start processes, and a child holds each socket of its parent until its `exec`. The closed connection then keeps its port.

**Fix.** `checkReusedTuple` waits until the port is free. Its first attempt is still immediate, and any other error fails the test.
