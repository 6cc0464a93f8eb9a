# Two Kafka sources that were added at once both passed the duplicate check

- **Found by:** a model, by reading.
- **Symptom:** Concurrent `kafka add` requests for one topic and dataset succeeded under different names. Without record ids, each would store every record.
- **Cause:** The check and the registration were separate steps. A name that had been used before skipped the check.
- **Fix:** A source first claims its dataset and topic by compare-and-set. Only a name that is registered for the topic, or has read it, skips the check.
- **Test:** `KafkaIT.acceptsOneOfSeveralConcurrentNames` and `refusesARemovedNameBesideItsSuccessor`.
- **Cost:** After a `kafka add` that failed midway, use the same name again, or `kafka remove` it.
