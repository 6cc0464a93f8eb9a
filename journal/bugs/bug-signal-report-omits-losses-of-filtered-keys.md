# The signal report omitted the losses of filtered keys

- **Found by:** a tester, a model.
- **Symptom:** With `filter close > 5`, a random walk had a Sharpe ratio of 3.55.
- **Cause:** A held key that fell below the filter had no row, and its return counted as 0. Training sets dropped such labels too.
- **Fix:** A report is refused if a held key has no row and the flow has a filter, since the results lack the number that it needs. So is a training set whose labels a filter removes. Any other missing return of a held key gets a warning: refusing it would refuse every market with a delisting.
- **Test:** `test_report_refuses_a_filter_that_hides_the_return_of_a_held_key`, `test_report_trades_a_window_after_its_signal` and `test_refuses_labels_that_a_filter_selects`.
- **Cost:** One or two more requests if a row is missing. Flows with such a filter must mask their signal with `if` instead.
