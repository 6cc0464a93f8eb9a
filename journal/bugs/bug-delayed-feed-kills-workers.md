# A steadily late feed killed workers

**Found by:** a tester (a model) of the core. It is a regression of the [feed's account](../feed-memory.md): release 0.6.0 ran the same feed with a lag of 2 s.

**Symptom:** Quotes of 4,000 keys arrived ten minutes late, under `ts_mean(latest(quotes.price * 1, 2h), 300)`. The stream rebuilt its state at every bar, and after 138 s a worker of 950 MB exited with `OutOfMemoryError`.

**Cause:** There were three.

- A partition's step had 600,000 revisions that streams read. A scan kept those of all its series for the longest horizon, which doubled them, at 96 bytes each. That exceeded a sixteenth of the heap, so every step was sent without them.
- A rebuild held the revisions of every step of the lookback: see [the stream that retried](bug-stream-after-corrections-retries-for-ever.md).
- A scan of blocks could run with 16 bytes reserved for each revision, but holds 28 while it encodes them. A heap histogram during that loop showed 658 MB of byte arrays, although a scan can reserve only 480 MiB. The JVM's exit has no stack trace, so the last allocation is not known.

**Fix:** A scan keeps each series' revisions only within its own horizon. A step's lists are allocated at their final size, so a revision is counted as 64 bytes. Due steps may take an eighth of the heap. A scan that has counted its revisions reserves at least their peak.

A quarter of the heap was rejected without a trial: each log keeps its four newest steps under any limit, and they would have 47 MB each. `CellReviser` lost its own limit, which one shard of eight would now reach before the host refuses the step.

**Test:** `RevisionMemoryTest`, `FeedMemoryTest.theRevisionsOfDueStepsMayTakeMoreThanOtherWork`. The script's stream keeps a lag of 2 to 4 s. When both workers were killed after 250 s, on four busy cores, it had that lag again 60 s later.

**Cost:** A scan with more than about 18 million revisions at 950 MB now fails with `LIMIT_EXCEEDED`. A partition's step above 2,000 revised cells for each MiB of heap still causes a rebuild.
