# A removed Kafka source can return beside its successor

Open.

- **Found by:** one of three CI runs, on a busy machine.
- **Symptom:** A source was added and removed at once. Another name and then the first name were both accepted for the topic, so both would store its records.
- **Cause:** By reading, the removed source's session saved a position after its successor was added, and `KafkaRegistry` skips the check for a name with a position.
- **Attempt:** None. A name with a position should still be compared with the registered sources.
- **Test:** `KafkaIT.refusesARemovedNameBesideItsSuccessor` is skipped when the race occurs. Its assumption must go with the fix.
