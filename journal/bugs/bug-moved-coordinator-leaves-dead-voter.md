# A coordinator that moved left a hidden dead voter

- **Found by:** the operator tester, a model.
- **Symptom:** Each group had four voters, so one failure stopped the cluster.
- **Cause:** Votes belong to addresses, and the new registration replaced the only name of the former address.
- **Fix:** `cluster add` removes the voters that no registered coordinator has. Until then, the status warns that the coordinator does not vote.
- **Test:** `NodeIdentityIT.addingMovedCoordinatorRemovesItsFormerAddress`.
- **Cost:** None.
