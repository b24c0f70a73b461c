# handoff-6: bulk output starves other channels

State: fixed

Found by an independent tester (a model), as handoff-6. A reply waited for the end of a download.

**Cause.** Delivery always began with the first channel.

**Fix.** Channels take turns.

**Cost.** None.

**Test.** `TestBulkOutputStarvesNoOtherChannel`.
