# `AEST` and `CEST` pass as New York's `EST`

- **Found by:** the imports tester, a model.
- **Symptom:** `AEST` passed as New York's `EST`.
- **Cause:** The name was searched as a substring.
- **Fix:** The name must have no letter beside it.
- **Test:** `TimeImportTest.refusesAZoneNameThatOnlyContainsTheExpectedName`.
- **Cost:** None measured.
