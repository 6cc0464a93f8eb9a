# Leads on the engine that publish no wrong value

Testers, who are models, suspected these from reading. Another model checked them, also by reading.

| lead | verdict |
|---|---|
| A segment of an input flow has no calendar version in its id, so a reader might cache wrong times | The cached bytes take their times from the published windows. Only `FlowSegments.getSegments` caches times from a schedule, and only batch runs and replays call it. Their gateway has fixed every calendar through their last window, and they read no later one. A live reader creates its own references, and discards them when its calendar changes |
| A weight from `input ... keys [...]` drops forecasts in `verify` and `--recompute` | `KeyDemand` has one rule for panels, which [omits the weight](bugs/bug-mask-drops-weighted-panel-forecast-rows.md) whatever limits its keys |
| The fallback without shared columns drops masks | It evaluates all keys, as a replay does. A plug-in that throws outside the mask then fails the run. No value changes |
| A replay's lookback is on the heap before its reservation | It could exhaust the heap, but changed no value. See [the worker's heap](bugs/bug-replay-lookback-exceeds-worker-heap.md) |

A short run was once seen to take 2.3 s beside another user's `panel_forecast`. That did not repeat: beside three forecasts of 5 to 11 s, 35 such runs took at most 0.24 s. The first run on that new cluster took 2.25 s with no other run, at a load average of 140.
