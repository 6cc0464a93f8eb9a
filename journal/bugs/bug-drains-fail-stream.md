# Drains counted as a stream's crashes

- **Found by:** a model, from the contradiction between the guarantees and the scheduling page.
- **Symptom:** A stream failed after 10 lost leases without progress, even if drains had ended them. It was shown on the gate's state machine, not on a cluster.
- **Cause:** Every revocation counted toward the limit that stops a flow from crashing all workers.
- **Fix:** A drain does not count. [The other losses must](../conflicting-promises.md).
- **Test:** `StreamCursorTest.drainsDoNotFailAStreamThatHasNotCaughtUp`.
- **Cost:** None.
