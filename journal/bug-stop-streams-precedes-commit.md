# `--stop-streams` stopped streams for a change that could still be refused

- **Found by:** the access tester, a model.
- **Symptom:** The streams ended, for good, while the dataset still had its old generation.
- **Cause:** The gateway stopped them before it sent the commit.
- **Fix:** It lists them before the commit and stops them after it. A stream can notice the new generation first and fail, so `StopStream` has the new flag `clearsFailure`.
- **Test:** `OwnershipIT.stopsStreamsOnlyAfterTheCommit` and `StreamCursorTest.stopEndsAFailedStreamOnlyIfItClearsTheFailure`.
- **Cost:** A stream can be failed for a moment before it is stopped, and its subscribers then get that error. It stays failed if the gateway dies in between.
