# A forced recovery lost windows whose commits had survived

- **Found by:** the operator tester, a model.
- **Symptom:** Windows still counted as published, but gave `BLOB_NOT_FOUND`.
- **Cause:** A roll-up retired their blobs, which the stores deleted although the survivor lacked the roll-up.
- **Fix:** The same as for [compacted segments](bug-recovery-loses-compacted-segments.md), since it applies to every dead verdict.
- **Test:** `InventoryTest.keepsDeadBlobUntilEveryVoterHasItsEntryOrSpaceIsLow` and `asksAboutDeadBlobAgainAfterForcedRecovery`.
- **Cost:** The same.
