# outside-5: a slot's sinkhole misses two ways to send a DNS query

State: fixed

Found by an independent tester (a model). A query by `sendmsg` timed out, and one on a socket that had been connected 11 s earlier was refused. Both were logged as `blocked`, without the name.

**Cause.** A resolver's socket existed only for 10 s after an intercepted `connect` or `sendto`.

**Fix.** That socket stays while a client's is connected to it, for up to half of the slot's listeners. The packet observer, which sees every query anyway, answers one that no socket has received.
Intercepting `sendmsg` was rejected: its address is in memory, so each call on a Unix or netlink socket would wait for the host, including those of process 1.

**Cost.** The observer copies DNS queries whole, and those to loopback too. An idle connected client costs two socket listings every 10 s.
Past 100 unexpected queries a second, the rest are still logged as `blocked`, so that a flood cannot delay the observer.

**Tests.** `TestQueryWithoutAnInterceptedCallIsAnswered`, `TestConnectedResolverSocketOutlastsTheClientTimeout`.
