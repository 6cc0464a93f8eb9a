# A subscription to a version ended while its stream ran

- **Found by:** the live tester, a model.
- **Symptom:** After a gateway failover, a subscriber of `signal@1` exited with code 0.
- **Cause:** The version resolved to its last submitted stream, a duplicate that had been stopped.
- **Fix:** `FlowRegistry` prefers a running stream of the version.
- **Test:** `FlowVersionIT.versionResolvesToARunningStreamAfterItsDuplicateEnds`.
- **Cost:** Each submission reads the catalog once more, and each resolved or listed version reads the gate.
