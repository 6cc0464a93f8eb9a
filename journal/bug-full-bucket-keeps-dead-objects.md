# A bucket at its quota keeps its dead objects

Open.

- **Found by:** a tester, a model. Reproduced. The tester saw 0.4.0 delete them under the same quota.
- **Symptom:** With MinIO at a hard quota, no dead object was deleted within 90 s of a compaction. Nothing is lost, but the bucket stays full.
- **Cause:** `ObjectCollector` deletes only after `BucketOwnership.advanceToken` has written the owner marker, and the bucket refuses that write.
- **Workaround:** Raise the quota.
- **Test:** `known-bugs/full-bucket-keeps-dead-objects/repro.py`.
