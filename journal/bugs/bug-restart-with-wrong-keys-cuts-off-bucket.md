# `cluster restart` with other keys cut every store off from the bucket

- **Found by:** a tester, a model.
- **Symptom:** The command succeeded, and all moved data then failed with HTTP 403.
- **Cause:** The stores inherit the command's environment, and it checked only that keys exist.
- **Fix:** It lists the bucket with those keys before it stops any node.
- **Test:** `ObjectStoreIT.clusterUpNeedsCredentialsOnlyToStartAStore`.
- **Cost:** A rolling restart is refused while the bucket is down. `cluster up` still starts stores with any keys, because a cluster must start during an outage of its bucket.
