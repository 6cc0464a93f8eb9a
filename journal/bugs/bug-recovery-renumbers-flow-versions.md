# A forced recovery renumbered flow versions

- **Found by:** the operator tester, a model.
- **Symptom:** `signal@3` returned the rows of version 4 after a gateway restarted.
- **Cause:** A gateway kept a lost version in its cache and stored a gap. A new gateway numbered the entries by position.
- **Fix:** Numbers come from keys. Each use of the cache reads its last entry again, and drops the cache if the catalog has another or none. A random `write_id` makes entries distinct.
- **Test:** `FlowVersionIT.gatewayForgetsAVersionThatTheCatalogLost` and `versionsKeepTheirNumbersAfterAStoredGap`.
- **Cost:** Each submission reads the catalog once more, and each resolved or listed version reads the gate.
