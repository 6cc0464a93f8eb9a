# A drain left behind the retired blobs that a forced recovery needed

- **Found by:** a tester, a model.
- **Symptom:** A snapshot whose seal had survived gave `BLOB_NOT_FOUND`.
- **Cause:** Dead blobs that wait for an absent voter were neither copied nor counted by a drain.
- **Fix:** While a voter is absent, a drain and each change of the stores check them like committed blobs.
- **Test:** `CopySafetyTest.drainCopiesRetiredBlobThatAnAbsentVoterStillReferences`.
- **Cost:** While a coordinator is down, repair also copies garbage.
