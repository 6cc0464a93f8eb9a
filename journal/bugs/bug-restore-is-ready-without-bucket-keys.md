# A restore reported a ready cluster whose stores lacked the bucket's keys

- **Found by:** a lead of an earlier session, by a model. Reproduced.
- **Symptom:** `cluster restore` succeeded in a directory that already had `object-store.json`, although its stores could not use the bucket.
- **Cause:** It checked the keys only if it was given an option of the object store.
- **Fix:** It makes the check of `cluster up` before it restores anything.
- **Test:** `ObjectStoreIT.restoreNeedsCredentialsOfTheDirectorysBucket`.
- **Cost:** None.
