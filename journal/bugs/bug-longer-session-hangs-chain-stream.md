# A longer session stopped a chain's stream for good

- **Found by:** a tester of chains, a model.
- **Symptom:** After a calendar was extended with a longer session, a stream with a state and a `time_of_day` lag published nothing, and showed no cause.
- **Cause:** A lookback in sessions is bounded by the longest session. The worker waited for the upstream windows of the new bound, and the supervisor provided those that were stored at submission.
- **Fix:** The supervisor derives the windows from the current plan, as the worker does, and also provides them to a batch run that has already started.
- **Test:** `LivePipelineIT.readerGetsTheUpstreamWindowsThatALongerSessionAddsToItsLookback`.
- **Cost:** Each gateway compiles each reader that has a calendar, and checks the inputs of a running batch reader once a second.
