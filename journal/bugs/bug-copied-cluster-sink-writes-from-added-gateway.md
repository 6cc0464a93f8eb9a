# A copy of a cluster wrote to the original's topic from a gateway that had joined later

- **Found by:** a tester (a model), on the clients and connectors.
- **Symptom:** After `sink add` and `cluster up --gateways 2`, a copy of the cluster's directory committed its test window to the original's topics.
- **Cause:** A gateway compared only its own directory with the sink's record, and took a missing entry for the original.
- **Fix:** A sink also records the coordinators' directories. A gateway without an entry writes only while a recorded node is up in its recorded directory. Refusing every such gateway would have stopped the sinks of a growing cluster, and comparing parent directories those of hosts with other paths.
- **Test:** `KafkaSinkIT.gatewayThatJoinedAfterASinkWritesOnlyInTheOriginal`.
- **Cost:** Once every recorded gateway and coordinator has been replaced under another name or path, the sink needs `sink resume`.
