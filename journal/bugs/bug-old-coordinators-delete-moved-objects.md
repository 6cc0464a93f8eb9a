# Stores whose blobs had moved accepted old coordinators

- **Found by:** a tester, a model.
- **Symptom:** The coordinators reissued a move's token, and an acknowledged import's object was deleted.
- **Cause:** A store recognized an old state only by the tokens of the blobs on its disk.
- **Fix:** Its history file also keeps the greatest token of a blob that has left.
- **Test:** `ObjectStoreIT.storeWithoutBlobsRefusesOldOrEmptyCoordinators`.
- **Cost:** With a bucket, a store rewrites that file up to once a second for each group.
