# Sinks of a stalled broker stopped the sinks of healthy topics

- **Found by:** a tester, a model, who checked [the fix for many sinks](bug-many-sinks-exhaust-gateway-heap.md). No release had the bug.
- **Symptom:** 120 sinks wrote to a topic of 64 partitions whose broker stopped. A sink of a topic on another broker was `failing`, and lagged by 46 s and growing.
- **Cause:** Each transaction waited for its compressors in a shared budget, and held them until its commit. 37 stalled transactions filled the budget, and their retries filled it again.
- **Fix:** No sink waits for compressors. A session reserves them before it creates its producer, and writes uncompressed batches if they do not fit. Where compression is configured, or can decide whether a batch fits the topic's limit, they overflow into the budget of the clients. In the same trial, the healthy sink lagged by at most 8 s, as before the regression.
- **Rejected, without a trial:** Reserving by a window's rows, or releasing before the commit. A batch for a partition without a leader stays open, so a stalled sink of a few hundred rows does hold a compressor for every partition. A share for each topic would fail with several topics on one broker.
- **Test:** `KafkaSinkHeapIT.writesToAHealthyTopicWhileOtherSinksStall`.
- **Cost:** An idle sink keeps its reservation. With the default heap, about 36 sinks of 64 partitions compress, or all 600 of 3 partitions. The others send more bytes to their brokers until their next session, which was not measured. If their properties files set `compression.type`, about 130 sinks of 64 partitions fit instead of 600.
