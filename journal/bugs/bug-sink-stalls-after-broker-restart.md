# A sink could not read its cursor after a broker's restart

Open in Kafka: this is a bug of the brokers of 4.3 and 4.4, which a client cannot repair.

- **Found by:** `KafkaSinkFaultIT.followsALiveAliasAcrossAMoveAndRestartsOfTheBrokerAndGateway`, once, at a load average of 300.
- **Symptom:** For the test's two minutes, seven sessions in a row timed out in `consumer.committed`, each after a successful `initTransactions`.
- **Cause:** The broker's `KRaftMetadataCache.getPartitionLeaderEndpoint` returns nothing for a partition without a leader. In the sources of 4.1.0 and 4.2.0 it returns `Node.noNode()`; those of 4.3.0 and 4.4.0 do not. The transaction coordinator takes that for a deleted partition, logs "these partitions are likely deleted already and hence can be skipped", and completes the transaction without their markers. A controlled shutdown of the only broker removes all leaders a few milliseconds before the coordinator resigns. The cursor then stays pending (`UNSTABLE_OFFSET_COMMIT`), and `initTransactions` finds nothing to end.
- **Evidence:** A program with only Kafka's clients made the sink's calls in 12 threads, and restarted the test's broker. 6 of 60 restarts left a cursor unreadable. In the one that was traced, the coordinator had the transaction as committed, and both partitions had it as open. The original failure's broker log was not kept.
- **Fix:** The sink's error names the cause, and [the manual](../../docs/kafka-sinks.md#hanging-transactions) has the remedy. `Admin.abortTransaction`, which its tool calls, made the cursors and the topic readable again.
- **Test:** `KafkaBroker.stopServer` stops the transaction coordinator before the partitions lose their leader. It still interrupts a transaction at any step, and the test's steps, timeouts and assertions are unchanged. The same program then had no skipped marker in 150 restarts.

## What does not work

- **Aborting the pending cursor.** The transaction may be committed in the topic, whose windows would be repeated.
- **Committing it.** `initTransactions` erases the outcome, so it would have to be read first and stored. And a client can commit in a partition only by writing to it, which needs a record that is no row, or the pending cursor, which it cannot read.
- **A stop without the controlled shutdown, in the test.** The restarted broker acts as the coordinator until the controller fences its earlier session, and then skips markers: in 3 of 3 restarts.
