# `results explain` failed for a grouped flow with a state

- **Found by:** a tester, a model.
- **Symptom:** HTTP 500 for most windows of a flow with `key`, a state and windows of several bars. The published values were right.
- **Cause:** Listing a group's keys advanced the evaluator past the window whose states it had promised to copy at its close.
- **Fix:** It withdraws that copy first, as the evaluation of a window does.
- **Test:** `CalendarRecomputationIT.explainsAGroupWithAStateInWindowsOfSeveralBars`.
- **Cost:** None.
