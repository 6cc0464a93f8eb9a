# A coordinator's death failed a backup

- **Found by:** a tester, a model.
- **Symptom:** The backup failed with `UNAVAILABLE`, and a second one worked.
- **Cause:** A checkpoint is downloaded from the coordinator that exported it, and only a timeout was retried.
- **Fix:** `BackupWriter` asks the next leader for a new checkpoint.
- **Test:** `BackupWriterTest`.
