# A restart made the cluster follow a refused clock step

- **Found by:** a tester, a model.
- **Symptom:** One restarted coordinator logged the stepped time.
- **Cause:** A starting `ClusterClock` took the median of the wall clocks.
- **Fix:** It takes the time of a running peer, so only a start of all coordinators accepts a step.
- **Test:** `ClusterClockTest.restartKeepsThePeersRefusalOfAStep`.
- **Cost:** Accepting a real step needs a stop of all coordinators.
