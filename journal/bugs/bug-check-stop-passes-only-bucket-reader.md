# `check-stop` passed for the only store that could read the bucket

- **Found by:** a tester, a model.
- **Symptom:** After its stop, every moved blob gave `BLOB_UNAVAILABLE`.
- **Cause:** `StopCheck` considered only local blobs.
- **Fix:** A store with a bucket needs another such store that is up.
- **Test:** `ObjectStoreIT.onlyStoreWithTheBucketIsNotSafeToStop`.
