# A few hundred small Kafka sinks exhausted a gateway's heap

- **Found by:** a tester, a model.
- **Symptom:** With 400 sinks of 300 rows to a topic of 64 partitions, a gateway with the default heap exited with `OutOfMemoryError`, and once again after its restart.
- **Cause:** A window opened a batch of 128 KiB in each partition, and the producer's pool kept those 8 MiB. Each open batch also has an LZ4 compressor outside that pool. Nothing reserved either.
- **Fix:** The pool is 1 MiB, and the batch size follows the number of partitions. `SinkMemory` reserves a session's clients before it fences, and its compressors for the length of each transaction. Reserving the old 8 MiB would have allowed only about 100 sinks. A sink that does not fit fails with a remedy and retries, because a takeover can exceed any limit that `sink add` has checked.
- **Test:** `KafkaSinkHeapIT`.
- **Cost:** A gateway with the default heap runs about 600 sinks. A sink has less in flight and smaller batches, whose effect on a backlog's throughput was not measured. Sinks whose brokers stall inside a transaction can delay the others until they time out, if they hold 10% of the heap: 36 sinks of 64 partitions. [A later fix](bug-sinks-of-stalled-broker-stop-other-sinks.md) removed that wait.
