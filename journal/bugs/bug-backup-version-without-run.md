# A restored version named a run that the backup lacked

- **Found by:** the operator tester, a model.
- **Symptom:** After a restore, versions and aliases from before the backup failed with `NOT_FOUND`.
- **Cause:** A backup takes the catalog last, so its entries can name runs that are newer than the gate's checkpoints.
- **Fix:** A version resolves to a running stream, or else to a run that exists. A version without a run is left out, also of `@latest`, until its flow runs again.
- **Test:** `FlowVersionIT.versionWhoseStreamIsLostResolvesToItsFirstRun` and `versionWithoutARunIsAbsentUntilItRunsAgain`.
- **Cost:** Each submission reads the catalog once more, and each resolved or listed version reads the gate.
