# The backup of another cluster replaced the only backup

- **Found by:** the operator tester, a model.
- **Symptom:** A new, empty cluster's backup deleted every blob and checkpoint of the lost cluster.
- **Cause:** `backup.json` named no cluster.
- **Fix:** It now has the catalog's `GroupHistory`, and `BackupWriter` replaces only a backup from which the cluster descends. A restored cluster descends from its source backup, but not from a later one.
- **Test:** `DisasterRecoveryIT.replacesOnlyBackupOfItsOwnHistory` and `GroupHistoryTest`.
- **Cost:** After a forced recovery, only fence tokens are compared, which misses lost feed batches.
