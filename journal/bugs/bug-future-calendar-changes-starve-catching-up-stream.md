# Frequent changes of a calendar keep a stream from publishing

- **Found by:** a model, with the seeds 7341 and 9102 of the history check on a saturated machine.
- **Symptom:** Streams with states, and their readers, lagged by 67 to 297 s after the last fault. No value was wrong.
- **Cause:** Each change ended whatever the stream waited for, discarded its states and gave its series new hosts. The changes came every 3 s, and a load took longer.
- **Fix:** A stream [keeps its version](../calendar-changes.md#streams-under-frequent-changes) through the time that was fixed at the change, and its states afterwards.
- **Test:** `CalendarChangeIT.streamsKeepTheirVersionThroughTheFixedTimeAndTheirBytesAfterIt`, which fails if a stream reloads at once. It verifies the bytes, but does not observe whether the states were kept.
