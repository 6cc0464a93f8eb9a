# Another producer's open transaction stalled a Kafka source, which looked healthy

- **Found by:** a reviewer, a model.
- **Symptom:** Committed records waited behind an open transaction for up to 15 minutes. `kafka list` had no error, and live results named no silent producer.
- **Cause:** A consumer with `read_committed` ends at the last stable offset, which looks like an idle topic. The session renewed its lease whenever the brokers answered.
- **Fix:** `OpenTransactionCheck` compares each partition's last stable offset with its end, on another thread. While they differ, only stored rows renew the lease. After 10 s at one offset, the source has an error, and so the cluster a warning. Reading past the transaction would break the partition's order.
- **Test:** `KafkaIT.reportsAnOpenTransactionThatBlocksAPartitionUntilItEnds`.
- **Cost:** Three more requests to the brokers every 2 s. A producer whose ordinary transactions last over 10 s causes the warning too. While other partitions have rows, the source is not silent, and only the warning shows the delay.
