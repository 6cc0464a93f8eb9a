# `asof` and `previous` kept all windows of an input flow within `max_age`

**Found by:** a developer, a model, while fixing [`latest`](bug-live-reader-of-flow-exhausts-record-memory.md).

**How it showed:** With a 300 MiB heap, a stream with `asof(f.x, 1d)` failed with `LIMIT_EXCEEDED` after 17 minutes of one-second windows of 8,000 keys.

**Cause:** An aggregator frees only the rows that its recording has archived, and a stream updated the recordings of datasets but not of flows.

**Fix:** `FlowRecording` lists the received windows of a joined flow as segments. The aggregator then keeps each key's last rows, and reads older ones from the published results on demand, as a replay does.

**Test:** `FlowRecordingTest`, which also compares the hashes of random joins with those of an aggregator that keeps every row.

**Cost:** A join on a value that has long been null downloads the older windows again.
