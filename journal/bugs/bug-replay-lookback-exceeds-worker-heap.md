# A replay's lookback ended the worker

**Found by:** the engine tester, a model, by reading.

**How it showed:** A replay of `ts_sum(first_release(cs_sum(x)), 20000)` over 4,000 keys ended a worker with a 400 MiB heap. A batch run succeeded.

**Cause:** `PastSteps` folded the whole lookback onto the heap, before the task reserved anything. The steps between two windows accumulated in the same way.

**Fix:** `PastSteps` passes on each range's steps as soon as it is folded, and a range has a bounded number of cells. Above 1/128 of the heap, `PrivateAggregator` drops the new bars and folds them again when the evaluator reads them. It keeps their revisions and reserves those from the pool, so too many of them fail the run with `LIMIT_EXCEEDED`. A correction of all 4,000 keys during the replay ended the worker too, so `CellReviser` also limits the cells that one step revises. Both count revisions that `first_release` will not read.

**Test:** `WorkerMemoryIT.replaysALookbackWhoseBarsExceedTheHeap` and `failsAReplayWhoseRevisionsExceedTheHeap`, and `StepMemoryTest`. The replays of `EnginePropertyTest`, `RandomTicksTest` and `StatePropertyTest` draw the limit at random, and `FlowRecordingTest` covers input flows.

**Cost:** A lookback above the limit is folded twice, the second time for each aggregate by itself.
