# `calendar close DATE` removed sessions of two days from a calendar without a zone

- **Found by:** a developer, a model, from a tester's lead.
- **Symptom:** With Auckland's hours, closing 23 December was accepted although the half day of the 24th has the same UTC date. With a lunch break, a UTC date has one day's afternoon and the next day's morning.
- **Cause:** [Without a zone](bug-closure-ignores-calendar-time-zone.md), the command removes every session of the UTC date.
- **Fix:** It asks for the zone if the date's sessions, or one that is at most 12 hours from them, share a UTC date with a session over 12 hours away.
- **Test:** `test_closure_refuses_an_ambiguous_utc_date`.
- **Cost:** Such a calendar needs its zone once, even if that is UTC.
