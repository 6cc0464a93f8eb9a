# The report of a moved alias misses the filter of an earlier version

- **Found by:** a tester (a model).
- **Symptom:** After an alias moved from a filtered version to one without the filter, its report gave a random walk a Sharpe ratio of 5.16, without a warning.
- **Cause:** `fetch_row_filters` read only the newest version, although the past windows come from the earlier ones.
- **Fix:** It merges the filters of every version that gives the alias windows, for training labels too. It does not ask which version has the missing rows, so a refusal can need the version's number in place of the alias.
- **Test:** `test_report_of_an_alias_has_the_filters_of_its_earlier_versions`.
