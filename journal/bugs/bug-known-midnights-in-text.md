# Known dates written as midnights in text were visible all day

- **Found by:** the imports tester, a model, as a lead.
- **Symptom:** `2024-01-05T00:00:00.000` was known at the start of that day in CSV, and refused in Parquet.
- **Cause:** The guard applied only to timestamp columns.
- **Fix:** It applies to every format. A midnight with a zone or offset stays an instant: exports write those, and must import unchanged.
- **Test:** `TimeImportTest.refusesATimeWithItsRemedy` and `readsAKnownTime`.
- **Cost:** Real local midnights need `--known-time-of-day 00:00`, which now also accepts files with other times.
