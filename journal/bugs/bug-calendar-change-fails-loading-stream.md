# A calendar's change fails a stream that is loading its recording

- **Found by:** a model, with seed 6126 of the history check on a saturated machine.
- **Symptom:** A stream with a calendar that changed every few seconds failed with `INTERNAL` and `CalendarChangedException`, after three such attempts among seven. It published no wrong value.
- **Cause:** A task that waits for a segment signals the change with that exception. The aggregator's task runner wrapped it in a `FencelineException`, so `TaskRunner` failed the attempt instead of reloading the flow. That code is the same in 0.5.0.
- **Fix:** The task runner throws a task's unchecked exception as it is.
- **Test:** `AggregatorContextTest`. The seed was not run again.
- **Not examined:** Each change still restarts the load, so a stream whose load outlasts the interval between changes can lag. Two streams of that run lagged by 44 and 47 s.
