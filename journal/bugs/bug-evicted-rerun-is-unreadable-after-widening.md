# A rerun's evicted windows were recomputed with an earlier run's definition

- **Found by:** a tester (a model).
- **Symptom:** After a column had been widened, a second run's windows were evicted together with the first run's. Each read failed with `LIMIT_EXCEEDED`.
- **Cause:** An eviction names one source run for all its publications, and the restoration used that run's schema, snapshot, owner and retention.
- **Fix:** `ResultRestorer.splitByRun` takes each window's run from the provenance that the eviction has always stored, so the evictions of 0.6.0 are readable too. The evictor checks the snapshot of each of those runs; see [the decision](../eviction-records.md).
- **Test:** `RetentionIT.eachWindowIsRestoredByTheRunThatPublishedIt`.
- **Cost:** A restoration first reads one small blob and its source runs' submissions. [Only equal ones share a run](bug-download-times-out-over-many-restorations.md).
