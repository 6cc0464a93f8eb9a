# A follower never copied blobs that were missing at its start

- **Found by:** a tester (a model).
- **Symptom:** A follower started while the stores lacked their volumes. After those had returned, it reported an age of 2 s, and its backup could not be restored.
- **Cause:** The [fix for lost blobs](bug-restored-cluster-with-missing-blob-has-no-backup.md) took a loss for permanent. No release has this bug.
- **Fix:** After each round the follower asks for one lost blob, in turn, and for all once that one has returned.
- **Test:** `BackupReportingIT.blobThatTheStoresLackIsSalvagedFromItsPackOrCopiedOnceItReturns`.
- **Cost:** One failed read in each round while a blob is lost.
