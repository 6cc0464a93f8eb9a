# A filter that empties whole windows gives a random walk a Sharpe ratio of 5 in the signal report

- **Found by:** a tester, a model.
- **Symptom:** A regime filter, `filter cs_mean(ret) > -0.01`, and `plot_report` with beta as the signal. The result is: 68 losing windows vanish, and the Sharpe ratio is 5.16 instead of 0.43, without a warning.
- **Cause:** `report.trade_signal` pivots the rows, so a window without rows was not in the table that it checked.
- **Fix:** If a flow or one of its input flows has a filter, the report compares the rows with the published windows. It refuses an empty one after the first signal, or warns if the flow also has unfiltered inputs.
- **Test:** `test_report_refuses_a_filter_that_empties_a_window`.
