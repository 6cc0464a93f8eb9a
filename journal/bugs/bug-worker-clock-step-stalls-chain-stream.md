# A slow worker stalled a chain's stream

- **Found by:** the history tester, a model.
- **Symptom:** The stream slept for the size of the step.
- **Cause:** `InputTails` read the worker's wall clock once, and slept for the whole difference.
- **Fix:** Each heartbeat's reply carries the cluster's time, and `SynchronizedClock` advances it on the monotonic clock. Gateways, workers and stores take their wall time from it. The wait reads it again each second.
- **Test:** `ClockStepIT.slowWorkerFollowsTheClustersTimeInChain`.
- **Cost:** None.
