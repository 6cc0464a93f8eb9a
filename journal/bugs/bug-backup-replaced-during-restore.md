# A restore ignored the lock of a running backup

- **Found by:** the operator tester, a model, by reading.
- **Symptom:** A restore ran while the lock was held. A backup that ended meanwhile would have deleted the checkpoints that the restore reads.
- **Cause:** Only writers took `backup.lock`.
- **Fix:** A restore holds a shared lock, for which a backup waits. It is refused while a backup is being written.
- **Test:** `DisasterRecoveryIT.refusesToRestoreWhileABackupIsBeingWritten`.
- **Cost:** None.
