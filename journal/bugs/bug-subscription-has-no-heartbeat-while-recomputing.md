# A subscription sent no heartbeat while evicted windows were recomputed

- **Found by:** a tester (a model).
- **Symptom:** The connection was silent for the whole restoration, so clients took the gateway for dead.
- **Cause:** The restorer blocked the subscription's thread, which alone writes heartbeats.
- **Fix:** The restorer calls a listener after each second, which sends a heartbeat and checks the subscriber's access. A closed connection ends the wait.
- **Test:** `RetentionIT.subscriptionSendsHeartbeatsDuringARestoration`.
- **Cost:** One request to the shard each second, instead of every 15 s.
