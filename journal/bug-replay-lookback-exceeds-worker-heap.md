# A replay's lookback ended the worker

**Found by:** the engine tester, a model, by reading.

**How it showed:** A replay of `ts_sum(first_release(cs_sum(x)), 20000)` over 4,000 keys ended a worker with a 400 MiB heap. A batch run succeeded.

**Cause:** `PastSteps` folded the whole lookback onto the heap, before the task reserved anything. The steps between two windows accumulated in the same way.

**Fix:** `PastSteps` passes on each range's steps as soon as it is folded, and a range has a bounded number of cells. Above 1/128 of the heap, `PrivateAggregator` drops the new bars and folds them again when the evaluator reads them. It keeps their revisions and reserves those from the pool, so too many of them fail the run with `LIMIT_EXCEEDED`. Revisions that a range finds for a later range's steps are counted only when those steps are reached.

**Test:** `StepMemoryTest`. The replays of `EnginePropertyTest`, `RandomTicksTest` and `StatePropertyTest` draw the limit at random, and `FlowRecordingTest` covers input flows.

**Cost:** A lookback above the limit is folded twice, the second time for each aggregate by itself.
