# A cluster on rolled-back volumes overwrote the only backup of its lost writes

- **Found by:** a tester (a model).
- **Symptom:** After all volumes were restored from an image and a few files were imported, `cluster backup` exited with 0. An acknowledged import that only the earlier backup had was gone.
- **Cause:** Within one token epoch, `BackupWriter` compared only the number of issued fence tokens.
- **Fix:** A backup stores each group's [history position](../history-positions.md), and is replaced only by a cluster that contains them all. The check is repeated before the commit, because the rollback can happen during the copy.
- **Test:** `LostWritesIT.rolledBackClusterReplacesOnlyBackupsWhoseWritesItHas`, and `HistoryPositionTest`.
- **Cost:** A new log command and two new records at feature level 4. Not measured.
