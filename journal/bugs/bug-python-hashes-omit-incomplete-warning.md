# Python's `get_hashes` does not warn of an unfinished run

- **Found by:** the clients tester, a model
- **Trigger:** `get_hashes()` of a running, failed or cancelled run.
- **Symptom:** Some of the hashes, without the warning that rows have.
- **Cause:** Only `select_rows` checked the status.
- **Fix:** Both call `_warn_if_incomplete`.
- **Test:** `test_runs.py`: `test_warns_about_the_results_of_an_unfinished_run`.
- **Cost:** One more request for a run that has not succeeded.
