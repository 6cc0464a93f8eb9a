# While the bucket is down, one late row stops a feed

Open. The error now names the cause and the remedy, but the feed still waits.

- **Found by:** the operator tester, a model.
- **Symptom:** A feed that lacks a column of the history stopped at a late row, with a read timeout.
- **Cause:** Whether the row erases a value depends on a segment that only the bucket has.
- **Attempt:** The catalog knows a segment's ranges and a sketch of the dataset's keys, which cannot tell a new record from a revision. Accepting the row unchecked could erase a value, which is worse. A fix needs an index of every moved record on the stores, which is a new format. `StoredRecordReader` now gives up on a segment after 2 seconds, with a retryable error that names the bucket, while the load continues. Rows after all stored event times, and complete rows with ids, never wait.
- **Other designs, not built:** The key sketch rules out only a key's first row, and only up to 128 keys: the script would pass, and the next late row would wait. A Bloom filter still stops the feed at its first false match. Setting the row aside would acknowledge a row that may later be refused. An exact answer needs the keys, times and ids of moved segments to stay on the stores.
- **Mitigation:** Under pressure of space, stores moved segments and results alike by age, so at the desk's rate a row that was hours late could wait. They now move results first, and keep segments for `--move-after` while those take at most half of the local share. `ObjectStoreIT.fullStoreMovesResultsBeforeTheSegmentThatALateRowNeeds` covers it. That test failed once on a fast machine, because results without a verdict counted as an excess that only segments could cover. The script's row is later than `--move-after`, and still waits.
- **Test:** `StoredRecordReaderTest.namesTheCauseWhileASegmentIsUnavailable` covers the error.
- **Cost:** A segment that takes over 2 seconds to load costs the producer a retry.
