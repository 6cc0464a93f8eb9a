# A Kafka source does not read again what a forced recovery lost

- **Found by:** a model tester, by reading
- **Trigger:** A forced recovery loses a source's last batches while its gateway is paused, and the topic is then idle.
- **Symptom:** The lost records stay missing, and `kafka list` shows no error.
- **Cause:** The session ignored the sequence that a renewal returned, and accepted a stored position of a later sequence.
- **Fix:** A renewal with another sequence ends the session, and a stored position counts only at its own sequence.
- **Test:** `KafkaRecoveryIT`.
- **Cost:** None.
