# An int64 above 2^53 was rounded where it was published, compared or grouped by

- **Found by:** a tester, a model.
- **Symptom:** 9007199254740993 was published as 9007199254740992. Two such ids were equal, and formed one group.
- **Cause:** The engine reads every number as a float64.
- **Fix:** From language version 5, [a check in the plan](../failure-checks.md) fails the windows that need such a value exactly. `float64(x)` accepts the rounding.
- **Test:** `LargeIntegerTest`, `ExamplesIT.largeIntegerFailsAStreamWhenItArrives`.
- **Not fixed:** Ids are unchanged, so a new run reuses the rounded windows that an earlier release published. A stored definition has no check, so it also publishes new rounded windows: on an upgraded cluster, a tester's reader made it publish 9007199254740992, and a new submission then succeeded with that value. Statistics such as `std` of large integers are float64 arithmetic.
