# A Kafka source forgets an idle partition's leader epoch, and then skips records after a truncation

- **Found by:** the clients tester, a model
- **Trigger:** (1) A session starts, as after a gateway restart, while one partition has a new record and another on its broker has none. (2) Before the next session, an unclean leader election truncates the idle partition, and its log grows past the stored offset.
- **Symptom:** the source continues at the old offset: 3 of the new leader's 8 records are stored, and `kafka list` shows no error.
- **Cause:** The consumer reports the position of an empty fetch without a leader epoch, and the checkpoint then dropped the stored one.
- **Fix:** The checkpoint keeps a partition's epoch while its offset is unchanged.
- **Test:** `KafkaCheckpointTest.keepsLeaderEpochOnlyWhileOffsetIsUnchanged`.
- **Cost:** None. An epoch that was already dropped returns with the partition's next record.
