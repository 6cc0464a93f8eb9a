# A drain retired the only store that could read the bucket

- **Found by:** a tester, a model, by reading. The test reproduced it.
- **Symptom:** `cluster drain` succeeded for the only store that had started with `object-store.json`. Stopping it would make the moved blobs unreadable.
- **Cause:** A drain checked only the remaining failure domains.
- **Fix:** It is refused if no store in service would have the bucket.
- **Test:** `ObjectStoreIT.drainsStoreWithTheBucketOnlyOnceAnotherHasIt`.
