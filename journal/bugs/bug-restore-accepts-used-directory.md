# A second restore into one directory restored nothing

- **Found by:** the operator tester, a model.
- **Symptom:** `cluster restore` exited with 0 on a directory that it had restored before, and the later writes were still there.
- **Cause:** The marker that lets an interrupted restore continue stayed after a complete one.
- **Fix:** `BackupRestorer` deletes the marker after the last blob. `cluster up` refuses a directory that still has it, so that an unfinished restore takes no writes either.
- **Test:** `DisasterRecoveryIT.repeatsOnlyAnUnfinishedRestore`.
- **Cost:** The marker has a new name, so a restore that 0.4.0 began must start again in a new directory.
