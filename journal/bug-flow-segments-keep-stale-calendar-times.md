# A worker cached an input flow's times under an earlier calendar

- **Found by:** the history tester, a model, by reading.
- **Symptom:** After an early close, a cached listing gave a segment the former close as its last time, by which readers select segments. A stream that catches up can make that listing before it has noticed the change. No wrong window was reproduced on a cluster.
- **Cause:** The cache's key had the flow's id, which a change of its calendar keeps.
- **Fix:** The key has the calendar's version. The segments' bytes take their times from the published windows, so their cache was right.
- **Test:** `FlowSegmentsIT.listingUnderAnEarlierCalendarIsNotReused`.
- **Cost:** None.
