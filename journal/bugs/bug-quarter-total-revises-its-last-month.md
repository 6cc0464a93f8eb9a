# A quarter's total revised its last month

- **Found by:** a tester, a model.
- **Symptom:** The monthly series 10, 11, 12 became 10, 11, 33.
- **Cause:** Only one date of each period is stored, and nothing compared their lengths.
- **Fix:** `PeriodLengths` refuses a key with periods of two lengths in one import or feed batch. Separate imports have [their own fix](bug-quarter-of-later-import-revises-month.md).
- **Test:** `MisreadTest.refusesPeriodsOfDifferentLengthsOnlyWithinAKey`.
- **Cost:** Periods are parsed twice.
