# `cluster up` without the bucket's keys reported a ready cluster

- **Found by:** a tester, a model, as a lead. The test reproduced it.
- **Symptom:** The command succeeded, although its stores had no credentials with which to move or read objects.
- **Cause:** It checked the credentials only when it was given an option of the object store.
- **Fix:** It reads them whenever it has a store to start. It does not contact the bucket, so a cluster still starts during an outage.
- **Test:** `ObjectStoreIT.clusterUpNeedsCredentialsOnlyToStartAStore`.
