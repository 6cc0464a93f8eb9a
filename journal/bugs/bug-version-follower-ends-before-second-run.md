# A version's subscription ended before its second run

- **Found by:** the clients tester, a model.
- **Symptom:** After a short trial, `--follow --to` succeeded with the windows of the trial while the full run was publishing.
- **Cause:** A subscription continued only with streams.
- **Fix:** A version that never ran live also continues with a running batch run or replay of its owner. With `to`, it fails if [an unfinished run](bug-version-download-hides-unfinished-run.md) lacks windows before that time.
- **Test:** `VersionResultsIT.subscriptionContinuesWithASecondRun` and `reportsTheMissingWindowsOfAnUnfinishedRun`.
- **Cost:** Such a subscription now waits for the later run, and reports its failure.
