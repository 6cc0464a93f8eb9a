# A removed Kafka source could return beside its successor

- **Found by:** one of three CI runs, on a busy machine.
- **Symptom:** A source was added and removed at once. Another name and then the first name were both accepted for the topic, so both would store its records.
- **Cause:** The removed source's session ran until its gateway noticed the removal, and saved a position after the successor was added. `KafkaRegistry` skipped its check for a name with a position. That session could also commit its first batch then, which the successor stored again.
- **Fix:** A name with a position is checked too. Removal ends the producer's lease, and a session checks its registration after each grant of a lease, so it commits nothing once `kafka remove` has returned.
- **Test:** `RemovedSourceIT`, and `KafkaIT.refusesARemovedNameBesideItsSuccessor` without its assumption.
- **Cost:** A source reads one more catalog entry every 2 seconds.
