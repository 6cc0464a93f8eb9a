# A rolled-back volume of a recovered host leads alone until it meets an intact node

Open.

- **Found by:** a tester, a model.
- **Symptom:** A host returned on an image from when it had the only voter and the only store of `topology.json`, while all other coordinators and stores were down. It served one of three acknowledged rows. What it acknowledges meanwhile stays on its disks, and is not merged into the cluster.
- **Cause:** Everything that the sole voter can ask is on that image.
- **Attempt:** [Branch ids](bug-intact-nodes-follow-stale-sole-voter.md) stop it at its first contact with an intact node, and keep the cluster's data. [Copied files, or an image on another machine](bug-copied-sole-voter-leads-alone.md), wait for the other coordinators of `cluster.json`. A volume that is rolled back on the same machine remains, and so does any image whose `cluster.json` lists no other coordinator. A tester, a model, showed that a file copy from 0.4.0 does too. That release records no origin, so its copy equals an upgrade in place, which must serve.
- **Why no fix exists:** Take two executions. In one, the sole voter stops and restarts. In the other, its volume is saved at that stop, the cluster grows and commits, all nodes stop, and the volume is rolled back. The bytes, inodes, file times, machine id and addresses are equal, and no peer answers in either. The clock is equal too if the first stop lasts as long. The first must serve, so the second does. An image that lists no other coordinator likewise equals a cluster of one coordinator that was moved.
- **Test:** `known-bugs/recovered-host-image-leads-alone/repro.py`.
