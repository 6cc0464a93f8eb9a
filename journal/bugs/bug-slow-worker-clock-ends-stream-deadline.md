# A slow worker reported a stalled stream as caught up

- **Found by:** the journal or the manual; reproduced by the known tester, a model.
- **Symptom:** The missed deadline was not marked.
- **Cause:** `LeasedAttempt` decided by the worker's wall clock whether a window was due.
- **Fix:** Each heartbeat's reply carries the cluster's time, and `SynchronizedClock` advances it on the monotonic clock. Gateways, workers and stores take their wall time from it.
- **Test:** `ClockStepIT.slowWorkerFollowsTheClustersTimeInChain`, which covers the clock but not the mark; the script covers `runs attempts`.
- **Cost:** None.
