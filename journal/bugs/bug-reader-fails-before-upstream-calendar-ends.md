# A stream failed before its upstream calendar had ended

**Found by:** a tester, a model.

**How it showed:** A reader whose next window ended after the input flow's last close failed at once with `OUTSIDE_CALENDAR`, although the calendar was extended in time.

**Cause:** The [earlier fix](bug-live-reader-runs-past-upstream-calendar.md) checked the next window's end without waiting for the last close.

**Fix:** The stream idles until that close, and an extension ends the wait. A stream with states first brings them up to date.

**Test:** `CalendarChangeIT.streamWaitsForAnExtensionUntilItsUpstreamCalendarEnds`.

**Cost:** None is known.
