# A stream ran past the end of its upstream calendar

**Found by:** a tester, a model.

**How it showed:** A reader without a calendar published the last value for every later window, and the calendar could no longer be extended.

**Cause:** The [earlier fix](bug-chain-runs-past-upstream-calendar.md) limited only runs over sealed inputs. A stream stopped, and limited the time that it fixes, only at the end of its own calendar.

**Fix:** Both use `Plan.findLastClose`, which covers the calendars of input flows.

**Test:** `CalendarChangeIT.streamEndsWithItsUpstreamCalendarAndContinuesOnAnExtension`.

**Cost:** Such a stream fails with `OUTSIDE_CALENDAR`, and needs `runs retry` after the extension.
