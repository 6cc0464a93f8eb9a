# Drift and explain missed every correction after a backfill

- **Found by:** the engine tester, a model.
- **Symptom:** Drift reported no change, and explain no later version.
- **Cause:** Both read the run's generation, which gets no rows once it is superseded.
- **Fix:** Drift evaluates the current generation. Explain lists each version of the current generation that the value's generation did not have by the as-of time.
- **Test:** `ProvenanceIT.driftAndExplainReadTheCurrentGeneration`.
- **Cost:** Explain scans both generations and reserves 100 bytes for each version in the lookback. Drift is refused if a column has become text, or stopped being text, since a revert.
