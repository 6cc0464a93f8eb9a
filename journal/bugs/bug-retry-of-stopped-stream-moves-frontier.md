# The retry of a stopped stream moved a frontier

- **Found by:** the live tester, a model.
- **Symptom:** The retry started nothing, but moved the frontiers of the stream's imported datasets to the present.
- **Cause:** The gateway held the datasets before it knew whether the run would resume.
- **Fix:** The retry of a run that has succeeded only returns its status.
- **Test:** `IndirectAccessIT.retryOfAStoppedStreamMovesNoFrontier`.
- **Cost:** None.
