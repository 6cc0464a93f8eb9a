# One store that could not reach the coordinators stopped every feed

- **Found by:** the consensus tester, a model.
- **Symptom:** Feeds lost their leases while they waited for that store's receipt.
- **Cause:** Writers skipped a store only for a stalled disk, but a receipt also needs the coordinators' token check.
- **Fix:** The store reports the age of its unanswered token check as a stall, so writers use the existing rule for stalled stores.
- **Test:** `CopySafetyTest.writerDoesNotAwaitStoreThatCannotConfirmTokens`.
- **Cost:** None measured.
