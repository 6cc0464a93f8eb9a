# A run hung after its task was released at a checkpoint

**Found by:** the consensus tester, a model.

**How it showed:** The run stayed running on an idle cluster.

**Cause:** The release did not tell the scheduler that the windows were pending again.

**Fix:** `TaskTransitions.deleteTask` signals the change of the flow.

**Test:** `CheckpointTest.reportsThePendingWindowsOfATaskThatIsReleasedAtACheckpoint`.

**Cost:** None is known.
