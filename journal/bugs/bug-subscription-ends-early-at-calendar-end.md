# A subscription succeeded at its calendar's end, before `to`

- **Found by:** a tester of live mode, a model.
- **Symptom:** The subscriber exited with 0. After an extension and a retry, the stream published more windows before its `--to`.
- **Cause:** A bound after the last close selects the calendar's last window.
- **Fix:** A subscriber of a live or on-seal run then gets `OUTSIDE_CALENDAR`, or resumes if the calendar was extended meanwhile.
- **Test:** `StreamHandoverIT.subscriberFailsIfTheCalendarEndsBeforeItsBound`.
- **Cost:** None.
