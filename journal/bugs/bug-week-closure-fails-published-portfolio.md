# After a Friday's closure, a published weekly portfolio could not be recomputed

- **Found by:** a tester (a model).
- **Symptom:** The first window failed with `OPERATOR_FAILED` for a bar before the `start`, so its evicted rows could not be read.
- **Cause:** A state's check covered as many bars as the calendar's longest window has, also before the start. The checks of large integers and of forecasts with `refit` counted sessions in the same way.
- **Fix:** A state's check ignores bars before the start. The other checks follow the sessions that an operator reads (`FlagTerms.extendOverReach`). Each new check covers a subset of the old one, so stored flows use it too; see [the decision](../calendar-maxima.md).
- **Test:** `CalendarIndependenceTest.keepsTheOutcomeOfEachFixedWindow`, whose flows have infeasible portfolios and large integers.
- **Cost:** A flow that needs an `int64` exactly evaluates one more `ffill` for each operator with `time_of_day` over it, and two for each with `refit`.
