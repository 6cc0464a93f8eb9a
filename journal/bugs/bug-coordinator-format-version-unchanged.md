# The coordinator directory kept the format version of 0.4.0

- **Found by:** a developer, a model, by reading.
- **Symptom:** Release 0.4.0 would not refuse a directory with the new tables until it met a command of feature level 2.
- **Cause:** Only the feature level and the protocol version had been raised.
- **Fix:** The version is 5.
- **Test:** `RaftDirectoryTest.upgradesVersionFileOfEarlierReleases`.
- **Cost:** None.
