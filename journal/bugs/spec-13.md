# spec-13: a gateway's 404 was reported as a loss

State: fixed

- **Found by:** an independent tester (a model).
- **Cause:** the S3 client turns every 404 without XML into `NoSuchKey`, and a HEAD has no body. Likewise, a web page with status 200 was read as a corrupt object or an empty listing.
- **Fix:** an object is gone only if a listing succeeds and lacks it, which costs one request for each missing object. A successful response in HTML is a failed request.
- **Test:** `TestOnlyAListingProvesThatAnObjectIsGone`.
