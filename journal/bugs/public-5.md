# public-5: a generic reply has the decoy's link address

State: fixed

- **Found by:** a model, with inputs that follow public reports about other honeypots.
- **Cause:** an external server names the addresses of its own socket, and the generic adapter relayed them.
- **Fix:** the adapter replaces both by those of the attacker's connection, with dots or with commas. Two decoys' replies then also agree on them.
- **Left:** binary and counted frames, `raw`, and an address that TCP has split between two reads. No data connection follows `PASV`.
- **Test:** `TestRepliesHaveNoAddressOfTheLink`.
