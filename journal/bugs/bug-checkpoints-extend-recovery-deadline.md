# Checkpoints ended the recovery deadline

**Found by:** the known-bugs tester, a model.

**How it showed:** 80 s after its worker was killed, a task had neither published a window nor failed.

**Cause:** A checkpoint counted as progress.

**Fix:** From feature level `RELEASE_0_5` it resets only the counts of errors and lost leases. At the deadline, the task of a flow with states is marked failed and gets a new attempt, as a stream does. That attempt has no deadline until it is interrupted.

**Test:** `CheckpointTest.marksATaskThatOnlyCheckpointsFailedAtItsDeadlineAndContinuesItsRun`. It replaces a test of the old rule, together with `resetsTheCountOfLostLeasesUnlessTheRunIsARecomputation`.

**Rerun:** The tester's script expected a window or the end of the run. A copy that also accepts an attempt marked failed within 60 s, as the promise does, passed. The attempt was marked failed 55 s after the kill, and the run continued with a new one.

**Cost:** The work since the last checkpoint is lost at the deadline. Such a run waits for a worker instead of failing.
