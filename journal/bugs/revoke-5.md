# revoke-5: an export during a loss omitted uploads for good

State: fixed

Found by an independent tester (a model), as revoke-5. It is a remainder of [operate-5](operate-5.md).

- **Symptom:** the start of an SSH session was on two missing disks, and it uploaded two files during the loss. An export or a follower ran. After a disk's return, later exports had status 0 and neither upload, although a new index had both.
- **Cause:** the feed's checkpoint waited, but the hasher did not. It treated the gap as final, recognized no upload without the connect event, and saved its cursor. The returned records had no upload data, so they started no second read.
- **Fix:** the table `provisional_uploads` stores each session that the hasher reads from its start during a loss. The first complete pass without a loss reads those sessions and all open uploads again.
- **Cost:** one more read of those sessions, also after `accept-loss`. An existing index gains the table when it is opened; one that has already omitted uploads needs `sessions index --rebuild`.
- **Rejected, by reading:** to stop hashing during a loss, which would hide the surviving uploads of a damaged offline copy for good. To hash the whole log again, which would replace complete files with partial ones after `accept-loss`.
- **Later fix:** an upload that is hashed again takes its new name (`TestUploadThatIsHashedAgainTakesItsNewName`).
- **Test:** `TestUploadDuringALossIsHashedAfterADiskReturns`, with a running and a restarted hasher.
