# A drain down to one voter halted that voter for good

- **Found by:** a tester, a model. It was a regression of `intact-nodes-follow-stale-sole-voter`.
- **Symptom:** The only voter exited with "has led alone from an old copy of its disk", although no disk was old.
- **Cause:** It was elected while it was still applying its log, so it lacked a branch id that a drained peer had.
- **Fix:** A leader whose ids are a prefix of a peer's is superseded only if that peer's log is also newer, which it never is for a current leader. The other verdicts compare applied ids, which differ only after a real fork. If both forks have a sole voter, or the stale one has grown, the wrong one can be halted, so the error says to keep the directories and how to undo the verdict.
- **Test:** `BranchStateTest.leaderThatHasNotAppliedItsLogIsNotSuperseded`.
