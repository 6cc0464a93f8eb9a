# A copy with one unclaimed node deleted the original's objects

- **Found by:** a tester of the fixes, a model.
- **Symptom:** A copy started at the original's path if the bucket had been added while the coordinators ran, or if the copy got another store.
- **Cause:** `BucketClaim` counted a directory without a claim as an original.
- **Fix:** It ignores those directories, and takes from the topology whether the cluster has one host. The error names all claim files.
- **Test:** `BucketClaimTest.nodeWithoutClaimIsNoOriginal`.
- **Cost:** On a single host whose data directories are not siblings, one replaced disk can be refused too.
