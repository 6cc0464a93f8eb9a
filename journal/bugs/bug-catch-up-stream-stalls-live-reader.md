# Another user's catch-up stream stalled a live reader

- **Found by:** a tester of chains, a model.
- **Symptom:** After `live start --from` of the upstream flow with a start 30 days ago, a current reader published nothing until that stream had caught up.
- **Cause:** `UpstreamRuns` took any stream whose range contained the needed window for one that publishes it now, and stopped its own.
- **Fix:** A stream is shared, or replaces the cluster's own, only once its cursor has reached that window.
- **Test:** `LivePipelineIT.readerHasItsOwnUpstreamStreamUntilAnotherHasCaughtUp`.
- **Cost:** A flow has two streams during a catch-up.
