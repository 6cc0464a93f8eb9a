# One corrupt blob ended a follower, and failed every backup

- **Found by:** a developer, a model, by reading `retryLostBlobs`. A damaged object in MinIO reproduced it, already in the full backup.
- **Symptom:** A blob without an intact copy failed the backup with `CORRUPT_DATA`. A store forgets a damaged copy, but a damaged or deleted object in the bucket keeps giving that error, so no later backup succeeded.
- **Cause:** Only `BLOB_NOT_FOUND` counted as a lost blob.
- **Fix:** Both count, so the backup has all other blobs, reports the lost ones, and copies them if they return. The blobs of a failed batch are read 16 at a time instead of by bisection, because each read of a damaged object takes 5 s to fail.
- **Test:** `BackupReportingIT.followerContinuesPastABlobWhoseOnlyCopyIsCorrupt`.
- **Cost:** While such a blob is lost, a follower's round takes those 5 s longer.
