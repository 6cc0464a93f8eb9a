# `--stop-streams` left failed streams

- **Found by:** a tester of the gateway, a model.
- **Symptom:** After a successful backfill, 69 live runs stayed failed, and subscribers got `RUN_FAILED` instead of `end`.
- **Cause:** A regression: streams were stopped after the commit. They failed first, and the cluster started new upstream streams for the remaining readers.
- **Fix:** [The commit records the stop](bug-stop-streams-precedes-commit.md), and workers and supervisors read it.
- **Test:** `OwnershipIT.commitStopsAChainOfStreamsWithoutItsGateway`.
