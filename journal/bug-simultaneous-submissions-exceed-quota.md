# Simultaneous submissions exceeded run quotas

- **Found by:** the journal or the manual.
- **Symptom:** All 16 simultaneous streams of a user with `max_live_streams` 3 started.
- **Cause:** Each request counted the running runs before any of them had been submitted.
- **Fix:** A request reserves its runs in the user's catalog entry, by compare-and-set, until they are submitted. A single batch run skips that while over 500 of `max_active_runs` are free, so that interactive runs cost no catalog write. Such runs can still take a simultaneous sweep slightly beyond the quota. `max_stored_bytes` is not reserved: it counts what is stored, so runs and imports that are under way can exceed it together.
- **Test:** `AccessControlIT.simultaneousSubmissionsGetExactlyTheQuota`.
- **Cost:** Two catalog writes for each stream, sweep, or run near the quota. A dead gateway's reservation counts for 60 s.
