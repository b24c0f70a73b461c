# tools-9: a proxy without an identity secret invents one

State: fixed

Found by an independent tester (a model), as tools-9.

One address then showed two host keys.

- **Cause:** proxies opened the directory as `init` does.
- **Fix:** a proxy refuses to start. It takes `identity_directory` from its local file, so a wrong `config apply` cannot keep it down. For two different secrets, see [access-3](access-3.md).
- **Cost:** that refusal.
- **Test:** `TestProxyCreatesNoSecret`.
