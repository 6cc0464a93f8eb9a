# A read that starts right after its grant is refused

- **Found by:** the history check, with seed 8201.
- **Symptom:** A download that began after its grant was acknowledged failed with `PERMISSION_DENIED` 1.2 s later.
- **Cause:** A running download or subscription repeats its check against a cache, which can be 2 s older than the grant.
- **Fix:** A refusal from the cache is confirmed with the catalog.
- **Test:** `OwnershipIT.keepsASubscriptionThatStartsRightAfterItsGrant`.
