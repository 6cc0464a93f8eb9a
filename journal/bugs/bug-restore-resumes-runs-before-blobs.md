# Runs resumed before a restore had written their blobs

- **Found by:** the journal or the manual.
- **Symptom:** In a restore on several hosts, unfinished runs failed on missing blobs.
- **Cause:** The command held back only its own host's workers.
- **Fix:** The seeded coordinator reports its restore marker as the metric `is_restoring`. A starting worker asks for no task while a coordinator reports it (`RestoreBarrier`), and the status has a warning. A worker that starts while that coordinator is down does not wait. A task that had a lease at the backup keeps its deadline, as promise 4 requires, so its batch run still fails if the restore takes over 55 s.
- **Test:** `RestoredWorkIT.workerTakesNoTaskBeforeTheBlobsAreRestored`.
- **Cost:** One catalog read at a worker's start, and after a restore or recovery one request to each coordinator.
