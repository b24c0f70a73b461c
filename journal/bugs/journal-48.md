# journal-48: handshakes time out on a proxy that is computing its RSA keys

State: fixed

Found by a review of the project's records (a model), as journal-48.

- **Cause:** a proxy without `primes/` was ready at once, and each first session of an address computed a key.
- **Fix:** with more than 128 keys missing at start, it is not ready until it has them, so switches prefer the others.
- **Second fix:** a range that `config apply` adds is served before its keys exist. Every handshake computed the RSA key only to learn its type, and now computes it only if the client chooses RSA. At most half of the cores search for primes, so other addresses stay served.
- **Cost:** such a proxy, or a new lab with hundreds of decoys, starts later. The first login or TLS handshake on a new address still waits for its key, unless `init --host-keys` has made it. The timeouts themselves were not reproduced under load.
- **Tests:** `TestOnlyManyMissingKeysMakeAProxyCold`, `TestListingHostKeyAlgorithmsComputesNoRSAKey`.
