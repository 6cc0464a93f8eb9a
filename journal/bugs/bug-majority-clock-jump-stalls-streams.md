# A brief jump of most clocks closed windows early

- **Found by:** the journal or the manual; reproduced by the known tester, a model.
- **Symptom:** Future windows were published for good, and the stream then stalled.
- **Cause:** `ClusterClock` followed the median through any step.
- **Fix:** It does not follow a forward step of over 10 s, however long that lasts. The stepped clocks could be the right ones, so the catalog refuses feed batches meanwhile instead of giving them early known times. A host's suspension, and a time that a peer's cluster clock has, are followed.
- **Test:** `ClusterClockTest.refusesLargeForwardStepOfMajorityUntilItIsCorrected`.
- **Cost:** After a real correction of over 10 s on most coordinators, feeds stop until all coordinators have been stopped and started.
