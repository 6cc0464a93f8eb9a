# Research replays kept a live stream that read a flow from publishing

**Found by:** a tester (a model) of live streams and the scheduler.

**Symptom:** Beside six paced replays of 300 columns, each attempt of the stream failed for lack of record memory.

**Cause:** Streams that read a flow used the replays' `ViewMemory`, and each replay took 1 MiB for each column.

**Fix:** They use the live aggregators' memory, and the first slab [starts small](bug-small-datasets-stall-new-streams-silently.md).

**Test:** `RevisionMemoryTest.takesLittleRecordMemoryForFewRows` covers the slabs. No test fills the replays' memory beside a stream.

**Cost:** Such streams now share a limit with the hosts of partitions.
