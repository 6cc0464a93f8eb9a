# After a calendar extension, an evicted result that reads another flow could not be read

- **Found by:** a tester (a model).
- **Symptom:** The restoration failed, because earlier windows of the input flow were "not all published".
- **Cause:** The worker required the input's windows for the whole buffer, which grows with the calendar's longest session. Such a session could also take a stored flow past the limit of 1,000,000 bars, after which it no longer compiled.
- **Fix:** `FirstReadBars` walks the plan over the actual sessions, so a reader needs the same windows under every later calendar. The refusals that depend on sessions apply only to a submission.
- **Test:** `CalendarIndependenceTest.readsNoRecordBeforeABoundThatNoChangeMoves` and `compilesAStoredFlowWhoseLookbackALongerSessionTakesPastTheLimit`, and `CalendarRecomputationIT`.
- **Cost:** Until `cluster upgrade`, gateways still publish the longer range, which workers of 0.6.0 require.
