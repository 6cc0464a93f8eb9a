# An old disk rolled back a cluster that had grown

- **Found by:** the consensus tester, a model.
- **Symptom:** The founder started first on a disk from before the growth, and led alone. The intact coordinators then followed it.
- **Cause:** The vote gate waited only for the members in its own log. SOFAJRaft also elects a sole voter at its start, without any message that the gate could refuse.
- **Fix:** A sole voter waits for the other coordinators of `cluster.json`, and `GroupMetaStorage` refuses its own vote meanwhile. That alone would break the documented order of growing, in which it restarts before they exist, with the same disk and configuration. Only other nodes can tell the two cases apart. So each store records a position at which the group had several voters, and `SoleVoterCheck` lets the voter lead if most stores know none beyond its log.
- **Test:** `NodeReplacementIT.growsFromOneCoordinatorWhoseEarlierDiskThenWaitsForItsPeers` and `GroupBindingTest`.
- **Cost:** A sole voter with silent configured peers needs its stores to start. The stores learn of a growth within a second. A founder whose `cluster.json` is as old as its disk asks nobody.
- **Since 0.6.0:** A [simpler rule](../cluster-identity.md) has replaced this check and its tests: stores no longer confirm a sole voter.
