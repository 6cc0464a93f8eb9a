# Kafka sources that started together on a backlog ended every gateway

**Found by:** a tester, a model.

**How it showed:** 60 sources with a backlog of 96 MB each ended both gateways with `OutOfMemoryError`, as in release 0.4.0.

**Cause:** Each source fetched up to 50 MB from each broker and decoded polls of 8 MiB, however many sources shared the heap.

**Fix:** A gateway's sources share 1/32 of its heap for their polls, and a source's fetches from all brokers together take its share. A consumer keeps the fetch size of its session's start.

**Test:** `PollSizeIT`.

**Cost:** With more than 12 sources on a default gateway, a backlog is read in smaller batches.
