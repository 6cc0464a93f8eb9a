# `--session-close` in another time zone gave the previous close

- **Found by:** the imports tester, a model, as a lead.
- **Symptom:** With `XNYS` and `Asia/Singapore`, a close was visible a day early.
- **Cause:** Sessions were dated in `--timezone`.
- **Fix:** A zone that changes the date of a built-in session is refused. Added calendars [followed later](bug-added-calendar-accepts-wrong-time-zone.md).
- **Test:** `TimeImportTest.refusesATimeWithItsRemedy`.
- **Cost:** Known times in such a zone need their offsets.
