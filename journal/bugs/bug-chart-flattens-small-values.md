# The console draws very small values as a flat line

- **Found by:** the clients tester, a model.
- **Symptom:** An output that grows from 1e-12 to 5e-11 is drawn at 0, on an axis from 0 to 100. The last value in the chart's note is right.
- **Cause:** Probably the default range of the chart library, because `chart.js` sets none.
- **Test:** None. The reproduction needs a browser and its driver.

Open. No fix was tried. Multiply such an output by a constant to chart it.
