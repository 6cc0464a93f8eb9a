# The feed's account refused streams that release 0.6.0 ran

**Found by:** a tester (a model) of the change that added [the account](../feed-memory.md).

**Symptom:** Of five streams of 80 sums over 8,000 keys on workers of 950 MB, the last two never published, and had no wait reason.

**Cause:** Aggregators and mirrors were charged for the steps of their logs, which the account also counts as steps, and for rows of revisions without a lookback. A new series needed a second whole aggregator beside the first, which never made room.

**Fix:** Steps count once. An aggregator stops first if its successor fits only in its place. A stream whose aggregator is really refused still shows its reason only between its attempts.

**Test:** `FeedMemoryTest.aHolderYieldsOnlyToASuccessorThatFitsInItsPlace`.

**Cost:** On a full worker, a new series delays the group's other streams by the load of its aggregator.
