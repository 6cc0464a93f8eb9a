# A stored NaN is not null, so an overlapping file duplicates its row

- **Found by:** the imports tester, a model.
- **Symptom:** An overlapping file duplicated a row with a stored NaN, and Python read a stored `inf` back as a number.
- **Cause:** Non-finite numbers were stored, compared and exported as values.
- **Fix:** `ValueConverter` stores them as null. For older segments, `RowVersion`, the feed check and `RecordTables` read them as null.
- **Test:** `RepeatRulesTest.storesNonFiniteValuesAsNull` and `RecordTablesTest`.
- **Cost:** One more pass over each imported float column; not measured.
