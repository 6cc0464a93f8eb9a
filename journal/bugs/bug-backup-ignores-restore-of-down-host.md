# A backup made the restore of a host that was down unrepeatable

- **Found by:** a tester, a model.
- **Symptom:** The restoring host lost power, and a backup on another host replaced the restore's source. Both `cluster restore` and `cluster up` were then refused.
- **Cause:** Only the restoring host knows of the restore, and its marker matched only the source's start time.
- **Fix:** A restore also continues from a backup of the restored cluster, which has every blob that the cluster references. It refuses a backup of another restore.
- **Test:** `DisasterRecoveryIT.continuesRestoreFromItsOwnLaterBackup`.
- **Cost:** The backup itself still succeeds while that host is down. By reading, a worker that starts meanwhile takes tasks, whose runs can fail and need `runs retry`.
