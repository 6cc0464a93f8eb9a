# An added store ignored its host's failure domain

- **Found by:** a tester, a model.
- **Symptom:** After `cluster up --stores` on two hosts of a rack, 10 of 60 datasets were unreadable while that rack was down.
- **Cause:** The new store's failure domain was its host's name, so several copies could be in one rack. `fenceline node` had the same default.
- **Fix:** Both take the domain of the host's other nodes in `topology.json`.
- **Test:** `LocalClusterTest.addedStoreGetsTheFailureDomainOfItsHost`.
- **Cost:** A store that `cluster up` added earlier keeps its domain until `topology.json` is corrected.
