# A batch run blocked a future closure

**Found by:** the access tester, a model.

**How it showed:** A daily reader of a monthly flow fixed its calendar through the end of the month.

**Cause:** The frontier of an upstream flow can lie in the future.

**Fix:** With a calendar, `StoredFlows.findMaxFrontier` ends the reader's windows at the later of the present and the datasets' frontier.

**Test:** `CalendarChangeIT.readerOfLongWindowsFixesNoFutureSession`.

**Cost:** The default range of such a reader is shorter.
