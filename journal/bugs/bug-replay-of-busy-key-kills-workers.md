# A replay of one busy key ended every worker

**Found by:** the engine tester, a model.

**How it showed:** Daily bars of 3 million trades ended both workers with `OutOfMemoryError`.

**Cause:** Each scan copied the rows twice into growing buffers and kept those. `BufferBudget` counted only the terms of an aggregate.

**Fix:** `ViewReader` counts the rows first. Above 8,192 it reserves them from `BufferBudget`, together with the terms, and frees them after the fold. A thread frees its tables before it waits, so there is no deadlock. A key that cannot fit fails its series with `LIMIT_EXCEEDED`.

**Test:** `WorkerMemoryIT.replaysSeveralScansOfABusyKey`.

**Cost:** Large folds allocate their buffers each time, and can wait for each other. `BufferBudget` is still separate from `MemoryPool`, so a full budget beside a full pool exceeds the heap. Charging it to the pool would make a holder of a reservation wait for another.
