# A commit accepted the receipts of lost stores

- **Found by:** a tester, a model.
- **Symptom:** By reading, a long import could be acknowledged with one copy or none. A unit test confirmed it.
- **Cause:** Receipts stay valid after their store is lost, and repair covers only committed blobs.
- **Fix:** `BlobWriter` stages a blob again if too few of its signers are up, and fails if it cannot read it.
- **Test:** `CopySafetyTest.commitStagesBlobAgainWhoseStoresAreGone`.
- **Cost:** None measured.
