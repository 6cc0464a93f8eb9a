# An outdated image of a cluster's disks deleted the original's objects

- **Found by:** the developer of `directory-copy-deletes-original-objects`, a model.
- **Symptom:** A clone or rollback started with the original's bucket. Reads of the original then failed with `CORRUPT_DATA`.
- **Cause:** An image has the original's namespaces. It deletes the objects that it retires, and those whose tokens it issues again.
- **Fix:** Each group logs an owner token, and `BucketOwnership` writes it into a marker in the bucket by compare-and-set: at a store's start, every 30 s, and between a verdict and its deletions. A state that lacks the marker's token neither moves nor deletes, and its stores exit at their start. The token is in the log and not on a store's disk, because a store may return with an old disk.
- **Test:** `ObjectStoreIT.refusesDiskImageOnceTheOriginalHasRunOn` and `OwnerMarkerTest`. `recoversBlobsWhoseMoveAForcedRecoveryHasLost` covers a recovery that loses tokens.
- **Cost:** A `GET`, a `PUT` and a log entry for each group every 30 s, and a `GET` for each move. The bucket must honor `If-Match`. [A bucket at its quota](bug-full-bucket-keeps-dead-objects.md) needs another kind of write. `cluster up` waits up to 20 s for a bucket that hangs. A deliberate rollback needs the markers deleted. [A current image](bug-disk-image-deletes-original-objects.md) is not recognized.
