# A `key` statement that reads a delayed flow gives an internal error

- **Found by:** a review of rows by group in pipelines, by a model, before their release.
- **Symptom:** With `key [sector, latest(slow.x, 3d) > 0]`, where no output reads the input flow `slow` and its delay exceeds the reader's, a submission failed with `INTERNAL: long overflow`.
- **Cause:** `UpstreamDelays` had its own list of a plan's roots, without the `key` statement, so that read had the age `Long.MAX_VALUE`.
- **Fix:** It uses `Plan.streamRootIds`.
- **Test:** `FlowInputIT.refusesReadsThatCannotWork`.
