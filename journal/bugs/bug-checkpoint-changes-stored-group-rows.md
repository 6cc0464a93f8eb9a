# After a calendar extension, a stored flow with `key` and a state published windows that did not verify

- **Found by:** a tester (a model).
- **Symptom:** An on-seal run of 0.6.0 published a window without a row that its verification had.
- **Cause:** Before language version 6, a longer session lengthens the time for which a group keeps its row. The run resumed from a checkpoint that had only the earlier history, whereas a verification begins at the start.
- **Fix:** Such a flow resumes only from a checkpoint with its whole history.
- **Test:** `CalendarRecomputationIT.storedFlowResumesFromNoCheckpointThatLacksBarsOfItsGroups`.
- **Cost:** After a change that lengthens the longest session or week, a flow before version 6 with `key` and a state is computed from its start once, also in a stream.
