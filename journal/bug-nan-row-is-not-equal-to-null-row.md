# A stored NaN is not null, so an overlapping file duplicates its row

- **Found by:** the imports tester, a model.
- **Symptom:** An overlapping file duplicated a row with a stored NaN.
- **Cause:** The comparison distinguished non-finite values from null.
- **Fix:** `RowVersion` reads them as null. Still open: they are stored as values, so Python's `read_dataset` returns `inf`.
- **Test:** `RepeatRulesTest.comparesNonFiniteValuesAsNull`.
- **Cost:** None measured.
