# A rolled-back volume of a recovered host led alone until it met an intact node

- **Found by:** a tester, a model.
- **Symptom:** A host returned on an image from when it had the only voter and the only store of `topology.json`, while all other coordinators and stores were down. It served one of three acknowledged rows, and would have accepted writes that the cluster never gets.
- **Cause:** Everything that the sole voter asked was on that image.
- **Attempts:** [Branch ids](bug-intact-nodes-follow-stale-sole-voter.md) stopped it at its first contact with an intact node. [Copied files, or an image on another machine](bug-copied-sole-voter-leads-alone.md), waited for the other coordinators. A volume that was rolled back on the same machine remained, and so did any image whose `cluster.json` listed no other coordinator.
- **Fix:** A sole voter waits for every coordinator of `cluster.json`, and a cluster of one coordinator grows only under a [new identity](../cluster-identity.md). That entry also says what no fix can cover.
- **Test:** `DisasterRecoveryIT.restartedSoleSurvivorWaitsAlthoughItsStoreAnswers`, `NodeReplacementIT.imageOfFounderRefusesTheClientsAndNodesOfTheGrownCluster` and `SoleVoterPolicyTest`.
