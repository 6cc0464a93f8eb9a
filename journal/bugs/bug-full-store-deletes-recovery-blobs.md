# A store that was low on space deleted the blobs that a forced recovery needed

- **Found by:** the developer of `recovery-loses-compacted-segments`, a model.
- **Symptom:** After a forced recovery from a coordinator that had been down, a snapshot whose seal had survived gave `BLOB_NOT_FOUND`.
- **Cause:** A store that was low on space, or had refused a write, deleted dead blobs without waiting for every voter.
- **Fix:** It always waits. Its `DISK_FULL` then says to start or remove the coordinator. The alerts for a down node and for nearly full stores fire before that.
- **Test:** `DisasterRecoveryIT.keepsCompactedSegmentsThatTheSurvivorStillReferences` with a full store, and `SpaceGuardTest`.
- **Cost:** While a coordinator is down, garbage can fill the stores and stop writes.
