# Submissions at `max_active_runs` exhausted the coordinators' heaps

- **Found by:** a tester, a model.
- **Symptom:** 8 users each had 1,000 waiting runs of a flow with 150 outputs, and submitted further runs from 200 threads. Coordinators exited with `OutOfMemoryError`, in one trial two of three.
- **Cause:** Every submission listed all of its user's running runs with their metadata, about 7 MB, and did so before the user's lock. A refusal also decoded all of that metadata.
- **Fix:** `SharedRead` runs one read of a user's usage at a time. Requests that arrive meanwhile share the next one, so none gets a read older than itself. That also holds during an upgrade. From feature level 0.7 on, `ListOwnerRuns` returns ids and window ranges, and metadata only for runs that the gateway does not know yet, about 1 MiB a reply. `ActiveRunReader` decodes it once. Counts would not do: repeats are recognized by id, and `max_stored_bytes` and orphans need values from the metadata, which is opaque to the gate.
- **Test:** `SharedReadTest` and `AdmissionIT.quotaFetchesTheMetadataOfEachRunOnceInBoundedReplies`. They use the new classes, so they were not run before the fix. In one rerun of the tester's script no node exited, and all 1,600 submitters ended with 429: 1,056 with `QUOTA_EXCEEDED` and 544 with `OVERLOADED`.
- **Cost:** A new query. A submission can wait for its user's read in progress. A gateway keeps a summary of each run in a user's last listing. A read still has one id for each of the user's running runs.
- **Not changed:** `LiveMonitor`, `LiveStreams` and `CalendarRoutes` list all running runs with their metadata, in pages, and `ListSupervisedRuns` lists the supervised ones in one reply. Submissions do not multiply those reads.
