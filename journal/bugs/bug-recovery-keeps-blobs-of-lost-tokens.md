# Blobs whose tokens a forced recovery had lost were never freed

- **Found by:** the journal and the manual.
- **Symptom:** Stores kept all that was written after the survivors had stopped.
- **Cause:** A group answers `UNKNOWN` for a token that it has not issued.
- **Rejected:** Answering `DEAD` for the tokens that a new epoch skipped. These blobs include the only copies of acknowledged imports, feed batches and windows, so the loss would be final even if a coordinator's disk were found again.
- **Fix:** The operator decides, with `cluster discard-lost-blobs`. It covers only the recoveries before it. Objects in a bucket are not affected.
- **Test:** `DisasterRecoveryIT.freesTheBlobsOfLostWritesOnlyOnRequest`.
