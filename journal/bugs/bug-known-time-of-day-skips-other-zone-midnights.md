# `--known-time-of-day` skipped the summer dates of a column in another zone

- **Found by:** a tester, a model.
- **Symptom:** With London's midnights in a typed column and `--timezone UTC`, winter dates got the stated time of day. Summer dates became 23:00 of the day before.
- **Cause:** An instant that was no midnight in `--timezone` or in UTC counted as a time of day, and one winter row satisfied the check for dates.
- **Fix:** A timestamp or epoch number that is exactly one daylight-saving hour from midnight is refused. Parquet's types and epoch numbers name no zone that could decide it.
- **Test:** `TimeImportTest.refusesAMidnightOfAZoneWithOtherDaylightSavingRules`.
- **Cost:** A column that mixes dates with real times of 23:00 or 01:00 must be text, or have no zone.
