# An int64 above 2^53 was rounded where it was published, compared or grouped by

- **Found by:** a tester, a model.
- **Symptom:** 9007199254740993 was published as 9007199254740992. Two such ids were equal, and formed one group.
- **Cause:** The engine reads every number as a float64.
- **Fix:** From language version 5, [a check in the plan](../failure-checks.md) fails the windows that need such a value exactly. `float64(x)` accepts the rounding.
- **Test:** `LargeIntegerTest`, `ExamplesIT.largeIntegerFailsAStreamWhenItArrives`.
- **Second fix:** Ids are unchanged, so a new run reused the rounded windows of an earlier release, and a stored definition published new ones: on an upgraded cluster, a tester's reader made it publish 9007199254740992. Stored definitions now have the check too, at the price of failing an affected stream. The gate records which windows preceded a flow's first checked run, and makes runs over them recompute until one succeeds (`UncheckedWindowsTest`). New ids for all flows with a check were rejected, because ordinary flows over volumes would have lost their published windows.
- **Not fixed:** The rounded windows stay published and readable, also in a live reader's lookback. Language version 6 [also checks sums and deviations](bug-large-int64-difference-rounds-to-zero.md).
