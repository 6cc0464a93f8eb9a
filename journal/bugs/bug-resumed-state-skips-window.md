# A resumed stream with states skipped a window

**Found by:** the engine and live testers, models, by reading.

**How it showed:** Only in a unit test: a task that had evaluated window 10 without appending it resumed at window 11. The gate accepts only a task's next window, so the attempt would fail, and no wrong value would be published.

**Cause:** `StateDriver` resumed after the last evaluated window. An append can fail while it fixes the calendar.

**Fix:** The driver discards states that are ahead of the output, and continues from a checkpoint.

**Test:** `StateDriverTest.neverResumesAfterAWindowThatWasNotAppended`.

**Cost:** None is known.
