# admin-8: the deployment file silently misread three values

State: fixed

- **Found by:** a model that tested the operator's tools on 5e986ed4.
- **How it showed:** an indexer with `count: 3` was one, `connection_limit: 8.000` was 8, and `0100` was 64. The error for `retention: 90d` named no valid form.
- **Cause:** `expandCounts` omitted the indexers. The YAML library reads a leading zero as octal, and converts a whole float to an integer.
- **Fix:** indexers are expanded. Such a number is an error in any file, but only for an integer, since `0100` is a valid password and `1.000` a valid share.
- **Cost:** a file with such a number is decoded twice. An indexer with a `count` gets a numbered name.
- **Tests:** `TestIndexersTakeACount`, `TestMisleadingNumberIsRejectedOnlyForAnInteger`.
