# A backtest knew a closure before it was recorded

- **Found by:** a tester, a model.
- **Symptom:** After `calendar close`, a first run gave earlier sessions a `sessions_left_in_month()` without the closed session.
- **Cause:** A change kept the values only of the sessions that a run had used.
- **Fix:** A change records the catalog's time, and all sessions that had begun by then keep their values. Changes of earlier releases have no time, and apply as they did.
- **Test:** `CalendarChangeIT.firstRunDoesNotKnowALaterClosure` and `CalendarChangeTest`.
- **Cost:** A past holiday that the original file lacked stays unknown to the sessions before it. `calendar update` [corrects it](bug-corrected-calendar-keeps-wrong-month-ends.md) instead.
