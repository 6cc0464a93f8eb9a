# `--session-close` accepts a wrong time zone for an added calendar

Open.

- **Found by:** the developer of [the check for built-in calendars](bug-session-close-in-other-zone.md), a model.
- **Symptom:** With an added calendar of New York's sessions and `--timezone Asia/Singapore`, the row of 4 January got the close of 3 January as its event time and known time. It was visible a day early.
- **Cause:** An added calendar stores no time zone, so `--timezone` dates its sessions, and a wrong zone looks like an overnight session.
- **Fix:** None was tried. It needs a time zone in the calendar. The exchange's own zone gives the right close.
- **Test:** `known-bugs/added-calendar-accepts-wrong-time-zone/repro.py`.
