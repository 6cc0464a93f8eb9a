# A state started for a key that its input flow had dropped

**Found by:** the live tester, a model.

**How it showed:** An unrelated output with a lookback changed the mean of a state.

**Cause:** The internal aggregates of an upstream `latest` activated the state.

**Fix:** In language version 4 only the result of `latest` does.

**Test:** `StateIT.startsNoStateForAKeyThatTheUpstreamFlowHasDropped`.

**Cost:** Such flows get new ids. Stored ones keep their lowering until they are submitted again.
