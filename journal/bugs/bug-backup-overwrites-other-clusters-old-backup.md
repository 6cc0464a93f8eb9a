# Another cluster's backup replaced a backup of release 0.4.0

- **Found by:** a tester, a model.
- **Symptom:** `cluster backup` succeeded, and deleted that backup's blobs and state.
- **Cause:** Such a backup has no history id, so only the number of issued tokens was compared.
- **Fix:** The cluster must also have the backup's dataset ids, which derive from creation times. A backup without datasets is still compared only by its tokens.
- **Test:** `UpgradeIT.refusesToReplaceReleasedBackupOfAnotherCluster`. In `restoresReleasedBackup`, a cluster replaces its own backup of each release.
