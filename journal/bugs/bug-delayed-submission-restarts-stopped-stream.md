# A delayed submission restarted a stopped stream after its input had changed

- **Found by:** a tester, a model.
- **Symptom:** A live submission stalled behind a proxy. Its repeat succeeded, its owner stopped the stream, and an input's alias moved. The stalled attempt then started a second stream.
- **Cause:** The attempt resolved to another flow id, on which both its run id and its fence target depend.
- **Fix:** A submission without an end first claims its idempotency key in the catalog, which refuses an attempt that its repeat has overtaken.
- **Test:** `AbandonedRequestIT.delayedStreamDoesNotFollowItsRepeatOverAnotherGeneration`.
- **Cost:** Starting a stream or an on-seal run takes two more catalog writes, and leaves one small record.
