# A Kafka source never gets past a backlog of compressed records of a few kB

- **Found by:** the clients tester, a model
- **Trigger:** plain use. A backlog of 20,000 valid order-book records of 4.5 kB in a zstd topic, as after an outage of the source.
- **Symptom:** 0 rows are stored. Every session reads the same poll and fails with "Blob ... has N bytes; the limit is 67108864". Nothing names the remedy, a lower `max.poll.records`.
- **Cause:** A poll had up to 20,000 records of any decompressed size, and became one blob.
- **Fix:** The consumer returns 100 records at a time, which `TopicReader` joins up to 8 MiB. A larger poll is halved. The session also renews its lease while it bisects and skips.
- **Test:** `KafkaIT.splitsCompressedBacklogThatExceedsOneBlob`.
- **Cost:** More calls of the consumer. The throughput was not measured.
