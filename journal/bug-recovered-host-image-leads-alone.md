# An image of a recovered host leads alone until it meets an intact node

Open.

- **Found by:** a tester, a model.
- **Symptom:** A host returned on an image from when it had the only voter and the only store of `topology.json`, while all other coordinators and stores were down. It served one of three acknowledged rows. What it acknowledges meanwhile stays on its disks, and is not merged into the cluster.
- **Cause:** Everything that the sole voter can ask is on that image.
- **Attempt:** [Branch ids](bug-intact-nodes-follow-stale-sole-voter.md) stop it at its first contact with an intact node, and keep the cluster's data.
- **Why no fix exists:** Before that contact, its disks and messages equal those of an ordinary restart before the growth, which must serve.
