# One store's failed disk stopped a restore

- **Found by:** a tester (a model).
- **Symptom:** The restore retried that store for 2 minutes, and exited unfinished, although two of three stores worked.
- **Cause:** It selected its targets among all stores that were up.
- **Fix:** It leaves out a store that reports a failed disk, as it does one that is down.
- **Test:** `BackupRestorerTest`.
- **Cost:** None measured.
