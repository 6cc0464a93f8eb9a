# A verification sealed other users' datasets

- **Found by:** the access tester, a model.
- **Symptom:** The owner's on-seal run published days that she had not imported.
- **Cause:** Verifying a live run sent an ordinary seal.
- **Fix:** `CaptureSnapshot` stores a snapshot that is neither listed nor a newest seal.
- **Test:** `IndirectAccessIT.verificationOfAStreamSealsNothing`.
- **Cost:** None.
