# A feed's correction is added beside its record, depending on how the original was batched

- **Found by:** the clients tester, a model.
- **Symptom:** A correction without an id replaced one numbered record, and was added beside another.
- **Cause:** It always revised id 0, but the cluster gives other ids to the records of a late batch.
- **Fix:** The catalog notes which datasets have other ids. There, `RevisionChecks` refuses a row without an id if a stored row of its key and event time has one.
- **Test:** `RepeatedRowsIT.refusesAFedRevisionWithoutIdOnlyBesideNumberedRecords`.
- **Cost:** A batch with late rows and no ids takes up to two more catalog reads, and on such a dataset it reads stored segments.
