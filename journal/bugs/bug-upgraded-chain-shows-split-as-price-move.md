# After an upgrade, a new reader of a chain showed a split as -50%

- **Found by:** a tester (a model).
- **Symptom:** A version from 0.5.0 passed on the adjusted close of its input flow. A new flow took its return, and was not refused.
- **Cause:** A stored version was analyzed with its stored bindings, which before 0.6.0 list no adjusted outputs.
- **Fix:** `SplitDependentOutputs` completes the bindings from the input flows, down the whole chain, when a new reader binds a version from before language version 6. The stored definitions are unchanged.
- **Test:** `LanguageVersionTest.listsTheAdjustedOutputsThatAStoredFlowPassesOn`.
- **Cost:** A submission compiles each stored flow with an incomplete binding once more.
