# A backup kept an interrupted restore from being repeated

- **Found by:** a tester, a model.
- **Symptom:** `restore` said to use `cluster up`, which said to repeat `restore`.
- **Cause:** A backup of the half-restored cluster replaced the source, whose start time names the restore's marker.
- **Fix:** `cluster backup` refuses a cluster whose restore is unfinished.
- **Test:** `DisasterRecoveryIT.repeatsOnlyAnUnfinishedRestore`.
