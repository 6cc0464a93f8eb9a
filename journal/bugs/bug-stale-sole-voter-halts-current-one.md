# An old image of a sole voter halted the current sole voter

- **Found by:** a tester, a model, as a lead. Reproduced.
- **Symptom:** An image of a sole voter ran once. The current disk then returned, and the sole vote moved to another coordinator. When the image started again, that coordinator exited. Nothing was lost: all rows were served once the image and the file `raft/superseded` were deleted, as the error says.
- **Cause:** Of two sole voters with different branches, `BranchState` halted the one whose branch began later.
- **Attempt:** 2e5b0f38 passed the script, and was undone because no tester or fault check had tried its change of Raft. Sparing the one that already leads was rejected, because a stale leader would then go on acknowledging writes. Preferring the branch that has had several voters needs that fact stored for each branch.
- **Fix:** A sole voter never halts another. The image [waits for its configured peers](../cluster-identity.md) instead, so nothing has to choose between the two.
- **Test:** `NodeReplacementIT.imageOfFormerSoleVoterDoesNotHaltTheCurrentOne` and `BranchStateTest.soleVoterNeverSupersedesAnother`.
