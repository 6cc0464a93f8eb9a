# A lost attempt made a short run long

**Found by:** a developer, a model, while examining [the campaign on 4 cores](bug-campaign-times-out-on-four-cores.md).

**How it showed:** In the scheduler's test, a run of 0.8 s lost its worker after a second, and its retries were long tasks. In the campaign's thread dumps, a third of the retries waited for a core permit, which only long tasks need.

**Cause:** The scheduler charged the whole duration of an attempt without a commit to its burst as work, including any wait for a failed node. After 3 s in all, the burst was long for good.

**Fix:** Only completed attempts, and the times that commits report, count as work.

**Test:** `FairnessTest.shortRunKeepsItsPriorityAfterItLosesAWorker`.

**Cost:** A run whose work was underestimated stays short until an attempt that has committed ends.
