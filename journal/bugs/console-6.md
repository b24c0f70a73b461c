# console-6: mistakes in a console address were not named

State: fixed

Found by an independent tester (a model), as console-6. An unknown protocol found nothing, an unknown filter everything, and an ambiguous prefix was retried for ever.

- **Cause:** The API accepted the first two, and answered the third with status 500.
- **Fix:** All three get status 400 and a message, which the page shows once.
- **Cost:** The API refuses unknown query parameters.
- **Test:** `TestMistakesInARequestAreNamed`.
