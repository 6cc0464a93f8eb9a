# A kept value that was imported at the same moment undid a feed's correction

- **Found by:** a developer, a model, while fixing a related bug.
- **Symptom:** As in the [earlier case](bug-kept-column-undoes-feed-correction.md), if the import committed between the check of a batch and its commit.
- **Cause:** The catalog let a batch with all columns commit past any concurrent row, and the check after a conflict omitted the kept values.
- **Fix:** From feature level 0.7 on, a batch conflicts with an import that it was not compared with, while the dataset has versions that are known in the future. The gateway then repeats the check. This includes Kafka sources with `--absent-as-null`.
- **Test:** `RepeatedRowsIT.refusesAFedCorrectionThatAConcurrentImportWouldUndo`.
- **Cost:** One more commit for each batch that is in flight during such an import.
