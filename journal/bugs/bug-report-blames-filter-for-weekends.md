# A signal report is refused for its weekends, although the filter removes no row

- **Found by:** a tester (a model).
- **Symptom:** `plot_report` refused any filtered flow over weekday prices without a calendar. 0.6.0 gave the report, and the regression was never released.
- **Cause:** `_check_empty_windows` could not tell a window without input from one that a filter had emptied.
- **Fix:** It reads the flow's datasets in each range of empty windows, and refuses only if they have a record there. The error also names `calendar`. Otherwise it warns, because `latest` can carry a late record into such a window. A rule by weekday would miss holidays, and a run without the filter needs the right to run.
- **Test:** `test_report_omits_the_windows_without_input_of_a_filtered_flow`.
- **Cost:** One request for each dataset and range of empty windows, only for a filtered flow that has such windows.
