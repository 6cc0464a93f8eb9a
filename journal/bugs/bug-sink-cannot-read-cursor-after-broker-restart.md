# Open: a sink could not read its cursor after a broker's restart

- **Found by:** one run of `KafkaSinkFaultIT.followsALiveAliasAcrossAMoveAndRestartsOfTheBrokerAndGateway` on a saturated machine.
- **Symptom:** After the broker and then the sink's gateway restarted, the sink wrote nothing for two minutes. Each session fenced its predecessors, and then timed out in `SinkTopic.readCursor`.
- **Cause:** Not confirmed. A transactional offset commit that was in flight at the broker's stop may have stayed pending, which makes Kafka withhold the group's offset.
- **Fix:** None was tried. Aborting an empty transaction that includes the group might clear it, but would repeat windows if the pending cursor belongs to a committed transaction.
- **Test:** It has not been reproduced.
- **Cost:** The sink is `failing` meanwhile, and the status warns of it.
