# A live run could not be verified after a backfill, revert or restore

- **Found by:** the journal or the manual, and the history tester, a model.
- **Symptom:** `results verify` was refused with `INVALID_STATE`.
- **Cause:** The verification captured its datasets by name, which gives only the current generation.
- **Fix:** `CaptureSnapshot` takes the ids of the generations that the run read. Windows beyond the end of such a generation are refused, with the time for `--to`.
- **Test:** `OwnershipIT.verifiesALiveRunAfterABackfill` and `RestoredWorkIT.keepsClosuresAndVerifiesEarlierRuns`.
- **Cost:** If a forced recovery lost a part of the input, the verification can report a hash mismatch.
