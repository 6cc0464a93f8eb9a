# `--session-close` accepted a wrong time zone for an added calendar

- **Found by:** the developer of [the check for built-in calendars](bug-session-close-in-other-zone.md), a model.
- **Symptom:** With an added calendar of New York's sessions and `--timezone Asia/Singapore`, the row of 4 January got the close of 3 January. It was visible a day early.
- **Cause:** An added calendar stored no time zone, so `--timezone` dated its sessions, and a wrong zone looks like a night session.
- **Fix:** `calendar add --timezone` stores the zone, which is checked as for `XNYS`. Without one, `SessionCloses` refuses a row whose session closes before the UTC date of its middle, or in the next morning. Sessions of Chicago's and Osaka's futures, and of Auckland, pass without a zone.
- **Test:** `TimeImportTest.checksTheTimeZoneOfAnAddedCalendar` and `test_night_session_needs_the_calendars_time_zone`.
- **Cost:** A night session east of UTC that is the last of its date needs the calendar's zone, once: its times equal those of a day session in New York. A [later fix](bug-zoneless-calendar-accepts-far-east-time-zone.md) covers zones far to the east.
