# After a forced recovery, streams published windows from rows that it had dropped

- **Found by:** a tester (a model).
- **Symptom:** Under their new leases, streams published 10 windows beyond the recovered frontier, with prices that no dataset had.
- **Cause:** A worker's `FeedMirror` and the partitions' hosts outlive the recovery, and a new attempt trusted their time. A standby, which has its own windows and subscription, could also be promoted across the recovery.
- **Fix:** A recovery replaces every generation, so a stream now subscribes only to generations that its current manifest shows as live. Nothing reads the old mirrors and hosts again, and they expire. A standby is promoted only by a lease of the token epoch in which it started. Clearing the mirrors at a new epoch was rejected: a worker that only hosts a partition gets no lease that would tell it.
- **Test:** `LostWritesIT.streamPublishesNothingBeyondTheRecoveredFrontier`, and `StandbyStreamsTest.standbyIsPromotedOnlyInItsOwnTokenEpoch`.
- **Cost:** None measured. The check uses the manifests that a stream has read anyway.
