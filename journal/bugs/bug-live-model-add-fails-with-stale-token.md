# `model add --live` failed with `STALE_FENCE_TOKEN` after an outage of 10 s

- **Found by:** a tester (a model), checking histories.
- **Symptom:** With the only store paused for 12 s, the command failed without a retry, although no other writer existed.
- **Cause:** The gateway's internal producer lost its lease, and the error went to the client. Concurrent requests also shared one producer id, and so fenced each other.
- **Fix:** The gateway takes a new lease and appends again. [Each request has its own producer](bug-repeated-live-model-add-misreports-known-time.md), so that cannot add a second version.
- **Test:** `RepeatedRequestIT.liveModelIsAddedAfterItsLeaseHasExpired`.
