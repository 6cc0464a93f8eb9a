# A copy started once its unclaimed node had written a claim

- **Found by:** a tester of the fixes, a model.
- **Symptom:** In 2 of 3 runs, a file copy started and deleted the original's objects.
- **Cause:** A race in [the check of all claims](bug-copy-with-unclaimed-node-deletes-objects.md). A node without a claim wrote one with its new inode, which the others took for an original's.
- **Fix:** Such a node makes the same check before it writes.
- **Test:** `BucketClaimTest.unclaimedNodeOfACopyIsRefusedBeforeItWritesAClaim`.
- **Cost:** None.
