# After a forced recovery, one host's old disk led alone

- **Found by:** a tester, a model.
- **Symptom:** It served one of three acknowledged rows.
- **Cause:** After a forced recovery, `SoleVoterCheck` accepted the answer of one store, which can be on the same old disk.
- **Fix:** It needs most stores, as for every sole voter.
- **Test:** `SoleVoterCheckTest`.
- **Cost:** A sole survivor that restarts while most stores of `topology.json` are lost waits until they are removed from it, or needs `--trust-disk`.
- **Since 0.6.0:** A [simpler rule](../cluster-identity.md) has replaced this check and its tests: stores no longer confirm a sole voter.
