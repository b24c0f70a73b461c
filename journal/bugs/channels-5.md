# channels-5: each line of a risky here-document is paced and voted on

State: fixed

Found by an independent tester (a model), as channels-5: `base64 -d > FILE <<EOF` with 200 KB took 22 s and 3,511 votes.

**Cause.** The lines after a risky one are voted on until there is output, and such lines were never batched.

**Fix.** They are batched like others, and each batch has one vote. The script now takes 1.2 s and 56 votes.

**Test.** `TestLinesOfARiskyHereDocumentAreBatched`.
