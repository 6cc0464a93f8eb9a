# A correction that restored a value which 0.4.0 had deferred was skipped

- **Found by:** the operator tester, a model.
- **Symptom:** After an upgrade, a cumulative file corrected 100 to 999 and later back to 100. The last row was skipped, and 999 stayed.
- **Cause:** A row that 0.4.0 deferred is matched by its values. Once the file's repeat had matched it, `VersionMatcher` took every other equal row for a surplus repeat, whatever its known time.
- **Fix:** A row is a surplus repeat only if it was known before an equal row of 0.4.0 was stored.
- **Test:** `RepeatRulesTest.storesALaterCorrectionThatRestoresTheValuesOfALegacyRow`.

Release 0.6.0 [no longer matches by value](bug-rows-of-0-4-0-lack-provenance.md).
