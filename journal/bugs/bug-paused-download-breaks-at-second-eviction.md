# A paused download was cut off if its windows were evicted twice

- **Found by:** a tester (a model).
- **Symptom:** The response ended early, and the gateway logged that no store had a blob.
- **Cause:** After a missing blob, the reader listed all its replacements once, and then waited for the client between them.
- **Fix:** It lists each replacement just before it reads it, which restores it again if necessary. Keeping the rows for the reader instead would need a pin that outlives a lost gateway.
- **Test:** `WindowReaderTest.listsReplacedBlobsAgainAfterEachPauseOfTheConsumer`.
- **Cost:** One listing for each replacement.
