# A retried on-seal run published reverted rows

- **Found by:** a tester, a model.
- **Symptom:** After a revert, the retry published a value of the reverted file, and only then failed.
- **Cause:** `SealFollower` checked the generations only once it had published up to the last frontier of the superseded one.
- **Fix:** It checks them first.
- **Test:** `AliasAndSealIT.retriedOnSealRunPublishesNoRevertedRow`.
- **Cost:** Sealed windows that the run had not published before a sealed backfill or revert stay unpublished.
