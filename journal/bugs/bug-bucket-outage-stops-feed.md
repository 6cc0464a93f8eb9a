# While the bucket was down, one late row stopped a feed

- **Found by:** the operator tester, a model.
- **Symptom:** A feed that lacks a column of the history stopped at a late row, with a read timeout.
- **Cause:** Whether the row erases a value depends on a segment that only the bucket had. So does a row without a record id, and a new key that can be another spelling.
- **Designs that were not built:** The catalog's key sketch rules out only a key's first row, and a segment's range of ids only feeds with ascending ids. With either, the script would pass and another late row would wait. A Bloom filter stops the feed at its first false match. Setting the row aside would acknowledge a row that may later be refused.
- **First attempts:** A check gave up on a segment after 2 seconds, with an error that named the bucket. Stores that were short of space moved results before segments. Both remain.
- **Fix:** A store that drops a moved segment keeps its [record index](../../docs/formats/segments.md#record-index), which answers every check exactly. Gateways prefer it whenever the segment has moved, so the path is not first used during an outage.
- **Test:** `ObjectStoreIT.feedChecksLateRowsAgainstMovedSegmentsWhileTheBucketIsDown`, `RecordIndexTest` and `RecordIndexFilesTest`.
- **Cost:** Up to 5% of a store's space, and one query of the catalog for each segment that a gateway loads for a check.
- **What is left:** The indexes are a cache. A row still waits if its segment moved under 0.5.0, if all its holders were replaced, or if its index was evicted. Keeping every index of a tick feed would keep a large part of its bytes on the stores for good.
