# services-2: local clients of a database are not checked against the persona's passwords

State: fixed

- **Found by:** a model that tested an address with several services as a client.
- **Cause:** the proxy checks passwords, and the slot's servers trusted their peers. A slot did not have the persona's passwords.
- **Fix:** the binding has the first password of up to 64 accounts, and a login has the one that it used. The slot installs it before a session or the first local client.
  PostgreSQL has Debian's rules for loopback and its socket, where root may also be `postgres`. An installed password is recognized by its salt, or in MariaDB by a checksum, so the persona's others still log in over the network.
- **A surprise:** with SCRAM, `psql -h localhost` failed with `could not find digest for NID UNDEF`. libpq cannot bind a channel to the template's Ed25519 certificate, which is now ECDSA.
- **Rejected:** `samehost` in `pg_hba.conf`. It opens a netlink socket at each login, which would add `eth0` to every database's slot.
- **Left:** PostgreSQL trusts a local client that connects to the address of `eth0`, as it does the proxy's sessions. A server keeps one password for an account. Slots of earlier builds keep their `pg_hba.conf`.
- **Test:** `TestLocalClientsNeedThePersonasPasswords`, `TestServicesOfAnAddressShareOneMachine`.
