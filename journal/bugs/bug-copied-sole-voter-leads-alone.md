# An old copy of a recovered host's files led alone

- **Found by:** a tester, a model.
- **Symptom:** A host returned with files from when it had the only voter and the only store of `topology.json`. It served one of three acknowledged rows.
- **Cause:** `SoleVoterCheck` accepted the answer of a store from the same copy.
- **Fix:** A sole voter records the creation time of its marker file, and the machine id. If either has changed, stores do not count, and it waits for all coordinators of `cluster.json`.
- **Test:** `DisasterRecoveryIT.copyOfSoleSurvivorWaitsAlthoughItsStoreAnswers`. A changed machine id was not tried.
- **Cost:** A sole survivor that is moved while its configured peers are lost needs `--trust-disk` once, which its log says. [A rolled-back volume](bug-recovered-host-image-leads-alone.md) is not recognized.
- **Since 0.6.0:** A [simpler rule](../cluster-identity.md) has replaced this check and its tests: stores no longer confirm a sole voter.
