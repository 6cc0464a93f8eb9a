# A staging copy wrote into the original's Kafka topic

- **Found by:** a tester (a model), on the operator's tools.
- **Symptom:** A copy of a stopped cluster's directory wrote its test windows to the topic. The original then skipped its own windows, and reported `ended`.
- **Cause:** Only a restore made sinks wait, and a copy has every id that the catalog stores.
- **Fix:** A sink stores its gateways' directories, and waits for `sink resume` where a gateway has another. An image at the same path cannot be told from a restart, so it still writes, but the original then stops at a cursor that none of its sessions wrote. Host names were not used, because a container's changes at a restart.
- **Test:** `KafkaSinkIT.copiedSinkWaitsForItsResume`.
- **Cost:** A moved cluster needs `sink resume`. A gateway that joined later [needed another fix](bug-copied-cluster-sink-writes-from-added-gateway.md).
