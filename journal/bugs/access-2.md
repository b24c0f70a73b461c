# access-2: a revocation leaves a proxy's link to its local agent open

State: fixed

Left by the fix of [operator-15](operator-15.md), whose author (a model) recorded it. A revoked proxy could still lease slots of an agent on its machine.

- **Cause:** a revocation finds sockets through their TLS connections. On the Unix socket, TLS ends after the handshake, and the garbage collector then removed the entry. The agent also kept no handle on a shortcut.
- **Fix:** both ends keep the handshake's connection. A shortcut lasts as long as the socket of its request, and the agent then shuts it down.
- **Cost:** three descriptors in the agent and one in the proxy for each shortcut.
- **Test:** `TestRevocationEndsLocalLinksAndShortcuts`.
