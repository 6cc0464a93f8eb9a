# Concurrent first imports stored one specification

- **Found by:** a tester, a model.
- **Symptom:** Of two sources with different zones, one lost its flags, and its next file was 14 hours off.
- **Cause:** Both imports decided from the list of specifications that they had read at their start, and wrote after their commits.
- **Fix:** `CommitImport` carries the write, with the version that it was planned for. The loser plans again without reading its files again.
- **Test:** `SourceSpecIT.storesBothSpecificationsOfConcurrentFirstImports`.
- **Cost:** One more commit for the loser.
