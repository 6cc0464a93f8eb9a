# A retried stream published the reverted rows of a live dataset

- **Found by:** a tester, a model.
- **Symptom:** The retry published the reverted value up to the revert's time, and then failed.
- **Cause:** [The check of generations](bug-retried-stream-moves-reverted-frontier.md) covered only imported datasets.
- **Fix:** A stream's retry checks all its datasets.
- **Test:** `AliasAndSealIT.refusesToRetryAStreamOverARevertedLiveDataset`.
- **Cost:** After a backfill or restore, too, a retry no longer publishes the rest of the old generation.
