# A stream that waited for memory kept every batch run from starting

**Found by:** a tester (a model) of stress at the limits.

**Symptom:** After one of two workers died, 4 of 12 streams waited, and a run over one row never started.

**Cause:** The scheduler held the worker for a stream if it fitted the limit of tasks. That limit includes the part that only research can have, so the stream never fitted and the hold never ended.

**Fix:** A worker is held for a stream only if that fits beside its other streams. The wait reason uses the same test.

**Test:** `PlacementTest.holdsAWorkerOnlyForAStreamThatFitsOnceItsTasksEnd`.

**Cost:** None.
