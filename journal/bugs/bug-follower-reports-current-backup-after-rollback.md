# After a rollback of the volumes, a continuous backup copied nothing and reported an age of 2 s

- **Found by:** a tester (a model).
- **Symptom:** The status had `backup_age_seconds=2` and no warning, but the backup lacked an import of 15 s before.
- **Cause:** The leader answered an index beyond its log's end with an empty, complete page. Once the log had grown, the follower would have applied another history's entries.
- **Fix:** That read fails, and each round commits only if the groups contain the mirrors' [history positions](../history-positions.md). The follower then starts again, and exits because its backup has lost writes.
- **Test:** `LostWritesIT.rolledBackClusterReplacesOnlyBackupsWhoseWritesItHas`, and `HistoryPositionTest.logLacksPositionOfMirrorThatAppliedPartsOfTwoLogs`.
- **Cost:** Two more reads for each group in a round. Not measured.
