# A cluster that 0.4.0 had restored overwrote a newer backup after its upgrade

- **Found by:** a tester of the fixes, a model.
- **Symptom:** The newer backup had the only copy of a seal and a run.
- **Cause:** A token epoch of 0.4.0 has no cutoff, so it seemed to have dropped nothing.
- **Fix:** A backup is kept if the first epoch after it has no cutoff.
- **Test:** `BackupWriterTest.keepsBackupFromBeforeAnEpochWithoutCutoff`.
- **Cost:** Such a cluster cannot replace the backup that it came from either, until that is deleted.
