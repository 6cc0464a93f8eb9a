# A stopped coordinator's last clock reading still voted

- **Found by:** the history tester, a model.
- **Symptom:** One more clock's jump moved known times a day ahead.
- **Cause:** `ClusterClock` kept each peer's last offset for good.
- **Fix:** After 5 s of silence, a peer votes for no change, so the result is right whichever way the other clock jumps.
- **Test:** `ClusterClockTest.silentPeerVotesForNoChange`.
- **Cost:** None.
