# A drain counted a coordinator whose disk hung, and stopped every write

- **Found by:** a tester (a model).
- **Symptom:** With one follower's disk frozen, the drain of a healthy coordinator was accepted, and the catalog then committed nothing.
- **Cause:** `MembershipChanges.checkQuorum` counted each reachable voter, and the joint configuration needed the hung one's write.
- **Fix:** It asks each voter for its metrics, and counts none whose disk has stalled for 10 s, as `check-stop` does.
- **Test:** `MembershipChangesTest`.
- **Cost:** One more request to each voter for each group in a drain or removal. Not measured.
