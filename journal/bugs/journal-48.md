# journal-48: handshakes time out on a proxy that is computing its RSA keys

State: fixed

Found by a review of the project's records (a model), as journal-48.

- **Cause:** a proxy without `primes/` was ready at once, and each first session of an address computed a key.
- **Fix:** with more than 128 keys missing at start, it is not ready until it has them, so switches prefer the others.
- **Remaining:** a large range that `config apply` adds is still computed while it is served, since all proxies lack it at once. The timeouts themselves were not reproduced under load.
- **Cost:** such a proxy, or a new lab with hundreds of decoys, starts later.
- **Test:** `TestOnlyManyMissingKeysMakeAProxyCold`.
