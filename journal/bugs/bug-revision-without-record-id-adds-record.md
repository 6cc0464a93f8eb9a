# A revision without an id column is added beside the record that it revises

- **Found by:** the imports tester, a model.
- **Symptom:** A correction without an id column was added beside its record.
- **Cause:** It got record id 0, which matched no stored id.
- **Fix:** Such a row is refused if a stored row of its key and event time has another id.
- **Test:** `RepeatRulesTest.refusesARevisionWithoutIdOfARecordWithId`.
- **Cost:** Such files need `--record-id`.
