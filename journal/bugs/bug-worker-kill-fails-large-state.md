# One killed worker failed a run with a large state

**Found by:** the known-bugs tester, a model.

**How it showed:** A run whose checkpoint would exceed 64 MiB failed with `TASK_DEADLINE_EXCEEDED`.

**Cause:** It had no checkpoint to end its deadline, which failed the run.

**Fix:** The deadline now [marks only the task failed](bug-checkpoints-extend-recovery-deadline.md).

**Test:** `CheckpointTest.marksATaskThatOnlyCheckpointsFailedAtItsDeadlineAndContinuesItsRun`.

**Cost:** The attempt after the mark begins at the flow's start again, so up to 55 s of work are lost.
