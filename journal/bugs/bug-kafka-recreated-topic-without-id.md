# A recreated Kafka topic is skipped silently on brokers without topic ids

- **Found by:** the manual's own caveat; reproduced by a developer, a model, with Kafka 2.7.2
- **Trigger:** a topic is deleted and created again while its source is not reading, and its new log grows past the stored offset.
- **Symptom:** release 0.4.0 stored 10 of the new topic's 100,020 records, without an error.
- **Cause:** Only the topic id and the leader epochs identified a log. Such brokers have no id, and both logs have epoch 0.
- **Fix:** Without an id, the checkpoint keeps a hash of each partition's last record, and `LastRecordCheck` reads that record again before later ones are stored. With Kafka 2.7.2 the source then stopped, and `kafka resume` stored all 100,020.
- **Test:** `TopicWithoutIdIT`.
- **Cost:** On such brokers, a second consumer and one more fetch for each poll. The checkpoint has one more field, which 0.4.0 ignores.
- **Still open:** Nothing can be compared if the new log has already lost that offset to retention or compaction, or before a partition's first record under this release. The same holds for a topic that was recreated under a checkpoint of version 1, which has only offsets.
