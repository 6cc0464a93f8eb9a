# One killed worker failed a long recomputation

**Found by:** the known-bugs tester, a model.

**How it showed:** A recomputation that needed over 55 s to reach its first window failed with `TASK_DEADLINE_EXCEEDED`.

**Cause:** Its checkpoints did not end its deadline, which failed the run.

**Fix:** The deadline now [marks only the task failed](bug-checkpoints-extend-recovery-deadline.md).

**Test:** `CheckpointTest.marksATaskThatOnlyCheckpointsFailedAtItsDeadlineAndContinuesItsRun`.

**Cost:** The attempt after the mark begins at the flow's start again, so up to 55 s of work are lost.
