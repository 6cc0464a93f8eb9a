# `plot_report` trades a signal before its as-of time

- **Found by:** a tester of the clients, a model.
- **Symptom:** With daily bars and `delay 3d`, a worthless signal had a rank IC of 1.00.
- **Cause:** The report shifted signals by two windows, whatever their `as_of`.
- **Fix:** By default each window holds the newest signal that was known when the previous one ended. An explicit `lag` is kept, and warns if it is too short.
- **Test:** `test_report_trades_no_signal_before_its_as_of_time`.
- **Cost:** Default reports change for flows whose delay exceeds a window.
