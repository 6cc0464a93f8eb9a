# An update that also corrected the past let begun sessions know a future closure

- **Found by:** a tester of the fixes, a model.
- **Symptom:** `sessions_left_in_month()` of the month's first day lacked a session that was closed later.
- **Cause:** [The whole update](bug-corrected-calendar-keeps-wrong-month-ends.md) counted as a correction.
- **Fix:** It is stored as a correction and a change of the future, in one write. [Revisions of sessions](bug-shifted-session-is-miscounted-in-outlooks.md) have since replaced that split.
- **Test:** `CalendarChangeTest.updateCorrectsThePastAndHidesAFutureClosure`.
