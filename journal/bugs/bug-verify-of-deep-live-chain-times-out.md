# The verification of a deep live chain timed out

- **Found by:** a model, by reading.
- **Symptom:** `results verify` got no answer for 32 levels of flows, each of which read the four before it.
- **Cause:** The planner visited an upstream flow once for each path to it.
- **Fix:** It visits each flow once for each last window.
- **Test:** `LivePipelineIT.verifiesADeepChainWithSharedInputs`.
- **Cost:** None.
