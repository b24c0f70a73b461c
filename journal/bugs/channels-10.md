# channels-10: one source spent a host's recording budget

State: fixed

- **Found by:** an independent tester (a model), as channels-10.
- **How it showed:** after one source had written 60 MiB at each of five addresses, another source's file was recorded without content.
- **Cause:** the host's 256 MiB were divided only by visit.
- **Fix:** a source that has used a quarter of the budget cannot take its lower half.
- **Cost:** a lone source gets 128 MiB at once instead of 256.
- **Test:** `TestOneSourceCannotSpendTheHostsBudget`.
