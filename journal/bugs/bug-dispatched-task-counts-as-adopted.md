# A task that a dispatch reported counted as adopted

- **Found by:** a model, with `SchedulerRateBenchmark`.
- **Symptom:** If a grant reached the scheduler in the reply to its dispatch, before any watch, the task corrected no estimate and warmed up no cold worker. If all grants did, no task was ever known to be tiny, and 256 slots allowed 2,070 runs a second.
- **Cause:** `ShardView.completeDispatch` removed the reservations before it applied the reply. An attempt without a reservation is taken for one of an earlier scheduler.
- **Fix:** It applies the reply first.
- **Test:** `FairnessTest.taskIsMeasuredIfItsGrantArrivesOnlyWithTheReplyToItsDispatch`, which failed before.
- **Cost:** None.
