# `--event-time-shift` moved pandas dates differently from CSV dates

- **Found by:** the imports tester, a model, as a lead.
- **Symptom:** On a daylight-saving day, a shift of `1d` was an hour off.
- **Cause:** A date is shifted on the local clock, and a midnight by elapsed time.
- **Fix:** A midnight without a zone is refused where the two results differ. Choosing the other result would store the rows of an overlapping file twice.
- **Test:** `TimeImportTest.refusesATimeWithItsRemedy`.
- **Cost:** Such a file needs dates or offsets.
