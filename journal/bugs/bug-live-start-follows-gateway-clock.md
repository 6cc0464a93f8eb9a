# A stream started at a fast gateway's time

- **Found by:** the history tester, a model.
- **Symptom:** It silently omitted the windows before that time.
- **Cause:** The gateway read its own wall clock.
- **Fix:** Each heartbeat's reply carries the cluster's time, and `SynchronizedClock` advances it on the monotonic clock. Gateways, workers and stores take their wall time from it.
- **Test:** `ClockStepIT.streamStartsAtTheClustersTime`.
- **Cost:** A field in protocol version 4.
