# A closure was known early in a calendar's incomplete last month

- **Found by:** the developer of [the fix for incomplete months](bug-closure-freezes-incomplete-month.md), a model.
- **Symptom:** A calendar of daily sessions ended on 20 February 2024. Years later, 15 February was closed and the calendar was extended. A first run gave 1 February a `sessions_left_in_month()` of 27 instead of 28.
- **Cause:** A change kept no values for the unused sessions of an incomplete month, so they came from the calendar with the closure.
- **Fix:** Each such session keeps the calendar as it knew it. An extension appends to that copy until the month is complete or a run has used the session. [Revisions of sessions](bug-shifted-session-is-miscounted-in-outlooks.md) have since replaced these copies.
- **Test:** `CalendarChangeTest.incompleteMonthDoesNotKnowALaterClosure`.
