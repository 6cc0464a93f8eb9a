# A closure froze the calendar's incomplete last month

- **Found by:** a tester, a model.
- **Symptom:** After a closure in that month and an extension, `sessions_left_in_month()` stayed null, and a week ended on a Tuesday.
- **Cause:** A regression of [keeping the values of begun sessions](bug-closure-known-before-it-was-recorded.md): only an extension left out the incomplete ones.
- **Fix:** Every change leaves them out.
- **Test:** `CalendarChangeTest.lateExtensionCompletesTheLastWeekAndMonth`.
- **Cost:** Sessions of that month that no run has used [knew the closure early](bug-closure-known-early-in-incomplete-month.md), until that was fixed too.
