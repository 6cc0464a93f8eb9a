# Compaction removed unread records without an error

- **Found by:** a tester (a model), in a code review.
- **Symptom:** 3 of 12 trades were stored, and the source looked healthy.
- **Cause:** A loss was detected only from an offset out of range, which compaction does not cause.
- **Fix:** `CompactionCheck` stops the source at a gap in a compacted topic, unless the gap was there before the source or `min.compaction.lag.ms` protects it. See [the design](../kafka-typed-avro.md#compaction).
- **Test:** `KafkaContinuityIT.stopsAtUnreadRecordsThatCompactionHasRemoved` and `passesTheTransactionMarkersThatTheCompactionLagProtects`.
- **Cost:** A compacted topic with a transactional producer needs `min.compaction.lag.ms`. A source reads the topic's configuration every 30 s, and every 2 s while it sees gaps.
