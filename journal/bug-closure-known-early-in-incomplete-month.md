# A closure is known early in a calendar's incomplete last month

Open.

- **Found by:** the developer of [the fix for incomplete months](bug-closure-freezes-incomplete-month.md), a model. Reproduced.
- **Symptom:** A calendar of daily sessions ends on 20 February 2024. Years later, 15 February is closed and the calendar is extended. A first run then gives 1 February a `sessions_left_in_month()` of 27 instead of 28.
- **Cause:** A change [keeps the values of begun sessions](bug-closure-known-before-it-was-recorded.md), but not of unused sessions in an incomplete month, so that an extension can complete it. Their values then come from the calendar with the closure.
- **Workaround:** Extend the calendar before the closure.
- **Test:** `known-bugs/closure-known-early-in-incomplete-month/repro.py`.
