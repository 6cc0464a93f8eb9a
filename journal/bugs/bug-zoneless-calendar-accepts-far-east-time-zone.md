# A calendar without a zone accepted a wrong time zone far to its east

- **Found by:** the developer of [the check for added calendars](bug-added-calendar-accepts-wrong-time-zone.md), a model.
- **Symptom:** With New York's extended hours, `--session-close` and `--timezone Pacific/Auckland`, the row of 4 January got the close of 3 January.
- **Cause:** A session that closed after noon of the next day passed the check.
- **Fix:** Without a stored zone, a row gets only a session whose UTC middle is on the row's date. Auckland's regular sessions meet that rule.
- **Test:** `TimeImportTest.checksTheTimeZoneOfAnAddedCalendar`.
- **Cost:** Auckland's half days, and Osaka's futures sessions that begin the evening before, need the calendar's zone. The refusal names the command that sets it.
