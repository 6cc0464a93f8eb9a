# A stale input cut a default range short if `latest` read the dense one

- **Found by:** the engine tester, a model.
- **Symptom:** The run ended at the last dividend, without a note.
- **Cause:** Only aggregated inputs were checked for dropped windows.
- **Fix:** An input that only `latest` or a join reads counts too, if it has more rows than the limiting one. A smaller lookup table may still run ahead.
- **Test:** `RunDefaultsIT.refusesRangeThatCutsADenseLookupShort`.
- **Cost:** None.
