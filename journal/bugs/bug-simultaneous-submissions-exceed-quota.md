# Simultaneous submissions exceeded run quotas

- **Found by:** the journal or the manual.
- **Symptom:** All 16 simultaneous streams of a user with `max_live_streams` 3 started.
- **Cause:** Each request counted the running runs before any of them had been submitted.
- **Fix:** A request reserves its runs in the user's catalog entry, by compare-and-set, until they are submitted. At first a single batch run skipped that while over 500 runs were free, and so missed a sweep's reservation.
- **Test:** `AccessControlIT.simultaneousSubmissionsGetExactlyTheQuota` and `countsTheReservationOfASweepForASingleBatchRun`.
- **Cost:** Two catalog writes for each submission of a user with a quota. A dead gateway's reservation counts for 60 s.
