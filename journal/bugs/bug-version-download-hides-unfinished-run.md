# A download of a version hid an unfinished run

- **Found by:** the clients tester, a model.
- **Symptom:** The run was cancelled after 3 of 50 windows, and `results get NAME@1` returned those without a warning.
- **Cause:** Only unpublished windows between published ones were reported.
- **Fix:** The download warns of missing windows of the owner's running runs, and of the first and newest run of a version without a stream. It does not search the runs between those, which would read the owner's whole history.
- **Test:** `VersionResultsIT.reportsTheMissingWindowsOfAnUnfinishedRun`.
- **Cost:** A download whose range is not fully published lists the owner's runs in one shard, back to the version's newest.
