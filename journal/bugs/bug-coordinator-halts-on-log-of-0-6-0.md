# A coordinator halted on the log of release 0.6.0

- **Found by:** a review of the unreleased changes, and independently a tester, a model. No release had it.
- **Symptom:** A cluster of 0.6.0 that had run a flow could not start.
- **Cause:** `RecordSubmission` had replaced `PutEntries` under the same tag, and the submission history had lost its version byte. `UpgradeIT` passed, because its archives for 0.6.0 had been written by the changed build.
- **Fix:** `PutEntries` is back, and gateways send it until the feature level is raised. The history has its version byte again. The archives are those of commit da1a56b8.
- **Test:** `UpgradeIT.opensReleasedDataAndContinuesItsWork`, before and after `cluster upgrade`.
- **Cost:** Until the level is raised, concurrent submissions under one name conflict and retry.
