# After `key root`, a group whose only value came from `at_key` had no row

- **Found by:** a tester (a model).
- **Symptom:** On a day on which a stock traded and none of its options did, the stock's price was missing.
- **Cause:** Only the arguments of grouped statistics showed that a group exists.
- **Fix:** In language version 6, the x of `at_key(x, g)` does too.
- **Test:** `OtherKeysTest.aGroupWhoseOnlyValueIsLookedUpHasARow` and `CalendarIndependenceTest.givesNewIdsOnlyToFlowsWhoseRowsCanDiffer`.
- **Cost:** New submissions get a new id, unless a statistic already has that argument. Stored flows keep their rows.
