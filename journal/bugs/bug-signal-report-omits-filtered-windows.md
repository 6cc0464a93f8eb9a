# A filter that empties whole windows gives a random walk a Sharpe ratio of 5 in the signal report

Open. No fix has been tried yet, and release 0.6.0 does the same.

- **Found by:** a tester, a model.
- **Symptom:** A regime filter, `filter cs_mean(ret) > -0.01`, and `plot_report` with beta as the signal. The result is: 68 losing windows vanish, and the Sharpe ratio is 5.16 instead of 0.43, without a warning.
- **Cause:** By reading, `report.trade_signal` pivots the rows, so a window without rows is not in the table that `_check_returns` examines. `training.py` uses `get_hashes()` for this, and refuses the same flow. `summarize_runs` shares the code.
- **Test:** `known-bugs/signal-report-omits-filtered-windows`.
