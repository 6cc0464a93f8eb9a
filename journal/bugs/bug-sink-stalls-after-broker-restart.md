# A sink could not read its cursor after a broker's restart

Open. It was seen once, on a machine with a load average of 300, and did not repeat in two further runs.

- **Found by:** `KafkaSinkFaultIT.followsALiveAliasAcrossAMoveAndRestartsOfTheBrokerAndGateway`.
- **Symptom:** For the test's two minutes, seven sessions in a row timed out in `consumer.committed`, each after a successful `initTransactions`.
- **Cause:** Probably a transactional commit of the offsets that was in flight when the broker stopped, and stayed pending. Both calls are unchanged since 0.6.0.
- **Not tried:** Aborting an empty transaction that includes the group's offsets. If the cause is another, that could drop a committed cursor and repeat windows.
- **Test:** Only that one, which usually passes.
