# public-5: a generic reply has the decoy's link address

State: fixed

- **Found by:** a model, with inputs that follow public reports about other honeypots.
- **Cause:** an external server names the addresses of its own socket, and the generic adapter relayed them.
- **Fix:** the adapter replaces both by those of the attacker's connection, with dots or with commas. Two decoys' replies then also agree on them.
- **Second fix:** an address that TCP had split between two reads passed. A read that ends in a possible part of one now waits up to 250 ms for the rest.
- **Left:** binary and counted frames, and `raw`. The adapter cannot repair their lengths, or tell four bytes of an address from other data. No data connection follows `PASV`.
- **Test:** `TestRepliesHaveNoAddressOfTheLink`, `TestAddressThatSpansReadsIsReplaced`.
