# `calendar update` removed a past date unrefused if its sessions lay on two UTC dates

- **Found by:** a tester, a model, in the fix of [an unplanned closure](bug-added-calendar-knows-unplanned-closure.md).
- **Symptom:** In Sydney, with two sessions a day, `sessions_left_in_month()` knew of a closure three weeks early.
- **Cause:** The refusal looked for UTC dates without any session, and the neighbouring days' sessions kept both dates.
- **Fix:** It lists each date that has fewer sessions than before.
- **Test:** `CalendarChangeTest.updateListsEachDateThatLosesASession`.
- **Cost:** An update that joins two past sessions of a date needs `--holidays` too.
