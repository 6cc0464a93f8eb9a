# A fast worker fixed a calendar far ahead

- **Found by:** the history tester, a model.
- **Symptom:** Closures before the stepped time were refused for good.
- **Cause:** `TaskFlow` read the worker's wall clock.
- **Fix:** Each heartbeat's reply carries the cluster's time, and `SynchronizedClock` advances it on the monotonic clock. Gateways, workers and stores take their wall time from it.
- **Test:** `ClockStepIT.fastWorkerDoesNotFixFutureSessions`.
- **Cost:** None.
