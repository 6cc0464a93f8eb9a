# `calendar close DATE` ignored the calendar's time zone

- **Found by:** a tester, a model.
- **Symptom:** In Auckland's calendar, closing 23 December also removed the half day of the 24th, and closing the 24th was refused.
- **Cause:** The command compared the UTC date of a session's middle.
- **Fix:** It uses the calendar's stored zone, if there is one.
- **Test:** `test_closure_uses_the_calendars_time_zone`.
