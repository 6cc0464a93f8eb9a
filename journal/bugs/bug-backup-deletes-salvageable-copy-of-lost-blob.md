# A backup deleted the last copy of a lost blob

- **Found by:** a tester (a model).
- **Symptom:** A pack's list had a flipped bit, and the stores lost their disks. The next backup deleted that pack, from which a restore would have salvaged the blob.
- **Cause:** The [fix for lost blobs](bug-restored-cluster-with-missing-blob-has-no-backup.md) assumed that a backup lacks what its writer's index lacks. No release has this bug.
- **Fix:** Before a blob counts as lost, the writer searches the packs with damaged lists, the retired ones, and the copies that failed their verification. Keeping damaged packs instead was rejected, because a later backup could prefer a corrupt copy in one.
- **Test:** `BackupReportingIT.blobThatTheStoresLackIsSalvagedFromItsPackOrCopiedOnceItReturns`.
- **Cost:** None unless a blob is lost.
