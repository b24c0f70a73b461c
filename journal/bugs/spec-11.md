# spec-11: the bucket's region was not discovered without `GetBucketLocation`

State: fixed

Found by a reviewer of specifications (a model), as spec-11. Confirmed with a mock service, not with AWS: every request was redirected and failed.

- **Cause:** minio-go assumes us-east-1 after a denial, and does not follow a permanent redirect.
- **Fix:** The region in such a redirect is used from the next attempt on.
- **Cost:** The first pass fails.
- **Test:** `TestRegionIsDiscoveredWithoutPermissionToReadTheLocation`.
