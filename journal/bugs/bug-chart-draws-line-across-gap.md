# The console's chart drew a line across windows without a value

- **Found by:** a model, by reading.
- **Symptom:** A key with values on the days 1, 2 and 5 had an unbroken line.
- **Cause:** The chart had a point for each row, and a window in which all outputs are null has no row.
- **Fix:** The chart takes its windows from the hashes, and has null where the key has no row. Closed sessions have no windows, so the line still crosses them.
- **Test:** `test_chart_has_no_value_in_windows_without_a_row`.
- **Cost:** One more request for each chart.
