# A bucket at its quota kept its dead objects

- **Found by:** a tester, a model, who saw 0.4.0 delete them under the same quota.
- **Symptom:** With MinIO at a hard quota, no dead object was deleted within 90 s of a compaction.
- **Cause:** `ObjectCollector` deletes only after `BucketOwnership.advanceToken` has written the owner marker, and the bucket refused that write.
- **Fix:** At a quota, `Bucket` writes the marker's text as metadata, by a conditional copy of the marker onto itself. Deleting without the marker was rejected, because an earlier image could then delete the original's objects.
- **Test:** `ObjectStoreIT.bucketAtQuotaLosesDeadObjectsAndSupersedesImages`. The tester's script, with a real quota, passes too.
- **Cost:** A bucket that is full before its first marker, as at an upgrade from 0.4.0, needs its quota raised once. The copy keeps the entity tag, so it does not exclude a `PUT` of an image that read the marker just before it, if the quota ends between the two.
