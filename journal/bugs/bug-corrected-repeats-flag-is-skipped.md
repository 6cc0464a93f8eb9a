# A file that is imported again with another `--repeats` is skipped, not refused

- **Found by:** the imports tester, a model.
- **Symptom:** A correction that had been stored under a remembered `records` was "already imported" under `--repeats revisions`.
- **Cause:** A file's flags held only a stated rule.
- **Fix:** The catalog derives the rule that the dataset had at the file's first row, which also covers files of 0.4.0. The flags are compared with it.
- **Test:** `RepeatedRowsIT.refusesToSkipAFileThatTookAnotherRuleFromItsDataset`.
- **Cost:** None.
