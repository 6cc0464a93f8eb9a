# `--stop-streams` stopped streams for a change that could still be refused

- **Found by:** the access tester, a model.
- **Symptom:** The streams ended while the dataset still had its old generation.
- **Cause:** The gateway stopped them before it sent the commit. Only stopping them after it [was worse](bug-stop-streams-leaves-failed-upstream-runs.md).
- **Fix:** The commit records who stops the old generation's streams. The gateway then stops them. A worker that finds its input replaced, and a supervisor that would start an upstream stream, read that record and stop the stream too.
- **Test:** `OwnershipIT.stopsStreamsOnlyAfterTheCommitAndFailsNone` and `commitStopsAChainOfStreamsWithoutItsGateway`.
- **Cost:** Catalog table 57. If the gateway dies after the commit, and the client does not repeat its request, a reader of a flow runs until it needs that flow's next window. The audit log then has no entry for each stream.
