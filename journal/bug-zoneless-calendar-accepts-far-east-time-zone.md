# A calendar without a zone accepts a wrong time zone far to its east

Open.

- **Found by:** the developer of [the check for added calendars](bug-added-calendar-accepts-wrong-time-zone.md), a model. Reproduced.
- **Symptom:** With New York's extended hours, `--session-close` and `--timezone Pacific/Auckland`, the row of 4 January gets the close of 3 January. It is visible a day early.
- **Cause:** A session that closes after noon of the next day passes the check, because Auckland's own sessions look the same.
- **Workaround:** Add the calendar with `--timezone`.
- **Test:** `known-bugs/zoneless-calendar-accepts-far-east-time-zone/repro.py`.
