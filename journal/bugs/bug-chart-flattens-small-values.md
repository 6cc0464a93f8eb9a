# The console draws very small values as a flat line

- **Found by:** the clients tester, a model.
- **Symptom:** An output that grows from 1e-12 to 5e-11 is drawn at 0, on an axis from 0 to 100. The last value in the chart's note is right.
- **Cause:** Probably the default range of the chart library, because `chart.js` sets none.
- **Fix:** The chart draws the values shifted and scaled to a span of 1 to 10, and labels them with their real values. [The console's entry](../console-refresh.md#the-second-trial) has the options.
- **Test:** `python/tests/test_console.py`, with the cases `tiny` and `close`.
- **Cost:** None.
