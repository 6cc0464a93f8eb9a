# A replay's lookback ends the worker

Open.

**Found by:** the engine tester, a model, by reading.

**How it showed:** A replay of `ts_sum(first_release(cs_sum(x)), 20000)` over 4,000 keys ended a worker with a 400 MiB heap. A batch run succeeds.

**Cause:** `PastSteps` folds the whole lookback onto the heap, at 12 bytes or more for each cell, before the task reserves anything. The reservation covers only the evaluator, which is small here.

**Why it is open:** Reserving keys times bars would refuse sparse data that fits, and streams whose lookback takes this path. The evaluator should instead take the lookback in ranges, which changes the code that gives every stream its first bars. Neither was built.

`BufferBudget` is also outside the pool, and the two together allow 110% of the heap. That did not end a worker in 5 trials, with a busy key that took nearly the whole budget beside a stream with a large state. Charging it to the pool would make the holder of a reservation wait for another. The case of 500 streams and a killed worker was not run again.

**Test:** `known-bugs/replay-lookback-exceeds-worker-heap/repro.py`.
