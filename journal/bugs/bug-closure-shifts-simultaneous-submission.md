# A closure moved the start of a run that was being submitted

- **Found by:** the journal or the manual.
- **Symptom:** The closure and the submission both succeeded, and the run began one window late.
- **Cause:** The change listed the running runs before the submission arrived, and the submission had read the calendar before the change.
- **Fix:** The change lists the runs inside its compare-and-set of the calendar's entry. A submission or retry writes that entry once its run exists, and then checks its start. So either the change sees the run and is refused, or the run is cancelled and its request refused.
- **Test:** `CalendarChangeIT.closureAndSimultaneousSubmissionDoNotBothSucceed`. It depends on timing to show the bug, but not to pass.
- **Cost:** One catalog write for each submission of a live or on-seal run with a calendar.
