# An interrupted restore left a node without a pid file

- **Found by:** a tester (a model).
- **Symptom:** After Ctrl-C during the start of the nodes, each repeat failed with "Another node uses the data directory", and `cluster down` did not stop that node.
- **Cause:** The launcher wrote the pid file after it had started the process in a session of its own.
- **Fix:** It empties the pid file first. For an empty file, it looks for the process that has the node's argument file, and records it.
- **Test:** `LocalClusterTest.findsNodeWhosePidWasNotWritten`.
- **Cost:** None measured.
