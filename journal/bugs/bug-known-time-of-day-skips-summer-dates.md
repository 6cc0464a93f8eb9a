# `--known-time-of-day` is ignored for a Parquet file's summer dates, which are visible 17 hours early

- **Found by:** the imports tester, a model.
- **Symptom:** A summer date, held as midnight in UTC, was known at 01:00 in London instead of 18:00.
- **Cause:** Only midnight in `--timezone` counted as a date, and one such row satisfied the sample check.
- **Fix:** `TimeConverter` refuses a midnight in UTC that is no local midnight and has no written offset, since it is ambiguous.
- **Test:** `TimeImportTest.refusesAUtcMidnightThatIsNoDateInTheTimeZone`.
- **Cost:** Such a column must be written without a zone, or as text.
