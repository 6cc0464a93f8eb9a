# `check-stop` counted a coordinator whose disk hung

- **Found by:** a tester (a model).
- **Symptom:** It approved the stop of a second of three coordinators, after which no group had a leader.
- **Cause:** It counted each voter that answered and was not recovering.
- **Fix:** A coordinator reports `disk_stall_millis`, also while idle. After 10 s the status warns, and `check-stop` and `cluster restart` do not count its vote.
- **Test:** `StopCheckTest`, and `DiskWatchdogTest.idleFollowerReportsItsStalledProbeAndStays`.
- **Cost:** None measured.
