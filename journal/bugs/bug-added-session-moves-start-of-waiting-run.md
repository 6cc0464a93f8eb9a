# An added session moved the start of a waiting run

**Found by:** the live tester, a model.

**How it showed:** A run published a window before its `--from`.

**Cause:** The check compared only the number of the window before the run's first.

**Fix:** A live or on-seal run stores its start time, and the check resolves that again.

**Test:** `CalendarChangeIT.addedSessionCannotMoveTheStartOfAWaitingRun`.

**Cost:** Run metadata has the new field `start_time`. Runs without it have only the earlier check.
