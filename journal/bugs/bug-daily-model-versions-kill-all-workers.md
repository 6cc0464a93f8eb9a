# Daily versions of a model ended every worker

**Found by:** the access tester, a model.

**How it showed:** A backtest over 250 versions of 0.9 MB ended both workers with `OutOfMemoryError`.

**Cause:** The versions are revisions of one record. Each scan decoded all of them, each block held those of the next 512 bars, and no estimate counted their text.

**Fix:** A scan decodes only the strings that some step sees. With long strings, a block follows revisions only for the flow's lookback, the planner halves a range by their bytes, and the scan reserves them. A task loads only as many versions as fit a sixteenth of the heap, beyond those that its next window reads. Tasks and columns reserve the strings of their blocks. An evaluator continues only while its strings fit its reservation. Stored models gain too.

**Test:** `WorkerMemoryIT.scoresDailyVersionsOfAModel`.

**Cost:** Such a model has more, shorter blocks, and its task computes the lookback again more often.
