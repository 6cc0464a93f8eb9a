# A leader that is shutting down answers with an internal error

- **Found by:** a developer, a model, in the logs of an overloaded cluster.
- **Symptom:** During `cluster down`, lease renewals failed with a `NullPointerException`. Callers do not retry that error at the next leader.
- **Cause:** JRaft drops its queue of proposals before the replica has learned that it no longer leads, and then throws instead of failing the proposal.
- **Fix:** `RaftMember` passes JRaft no proposal once it is stopping, and fails it with a retryable error.
- **Test:** `RaftShutdownTest`, which failed with that exception before the fix.
