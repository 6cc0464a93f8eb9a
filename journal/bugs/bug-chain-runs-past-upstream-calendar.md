# A reader ran past the end of its upstream calendar

**Found by:** the engine tester, a model.

**How it showed:** It published stale values, and the calendar could no longer be extended.

**Cause:** An upstream flow whose calendar had ended got the frontier of its datasets.

**Fix:** `StoredFlows.findMaxFrontier` ends the reader's windows at the last close.

**Test:** `CalendarChangeIT.readerEndsWithItsUpstreamCalendar`.

**Cost:** A calendar that is already fixed stays so.
