# A cluster that was restored without a corrupt blob could not be backed up

- **Found by:** a tester (a model).
- **Symptom:** After a restore that lacked one blob, every `cluster backup` failed with `BLOB_NOT_FOUND`, also after a revert of its dataset.
- **Cause:** A backup needed every referenced blob, so one lost blob left all later work without a backup.
- **Fix:** A backup omits and counts the committed blobs that every store lacks, and fails once after its commit when that count has grown. It does not replace a backup that precedes a lost blob, which can have the rows from before a compaction. A list from the restore in the catalog was rejected: it would cover neither lost disks nor the restores of earlier releases.
- **Test:** `BackupReportingIT.backupCopiesAllButLostBlobsAndKeepsOneThatPrecedesThem`.
- **Cost:** Each backup looks for the lost blobs again. Not measured.
