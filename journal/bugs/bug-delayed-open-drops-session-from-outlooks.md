# A delayed open made earlier sessions omit that day

- **Found by:** a tester of the fixes, a model.
- **Symptom:** After today's passed open was moved into the future, `sessions_left_in_month()` was one too low, and yesterday ended a week.
- **Cause:** A regression of [splitting an update](bug-update-with-past-correction-leaks-closure.md) at the present, which removed the session in one change and added it in the next.
- **Fix:** The split precedes any session that is running in either calendar. [Revisions of sessions](bug-shifted-session-is-miscounted-in-outlooks.md) have since replaced the split.
- **Test:** `CalendarChangeTest.openThatMovesAcrossThePresentChangesNoOutlook`.
- **Cost:** None.
