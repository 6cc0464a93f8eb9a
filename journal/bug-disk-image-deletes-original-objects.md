# A current image of a cluster's volumes deletes the original's objects

Open.

- **Found by:** the developer of `directory-copy-deletes-original-objects`, a model.
- **Symptom:** An image starts before its original has run again, and compacts a dataset. That deletes objects of the original, whose stores then refuse to start and name the cause.
- **Cause:** The image has the current owner token, so it becomes the owner.
- **Attempt:** [Owner markers](bug-outdated-image-deletes-original-objects.md) refuse an image once its original has restarted, deleted an object or run for about 30 s. A forced recovery from an image is accepted if a voter has been down since it was taken, as a recovery from that voter must be. [Claims](bug-recognizable-image-deletes-original-objects.md) refuse the images that differ from an ordinary restart, also [by a comparison between hosts](bug-copy-of-several-hosts-deletes-original-objects.md).

These images remain:

| Image | The restart that looks the same |
|---|---|
| A volume with the same host name and machine id | Any |
| A volume with another host name only | A container that is created again, or a renamed host |
| A volume with another machine id only | A machine whose read-only root gets a new id at each boot |
| Copied files at the same paths and host names, if a data directory gets its original's inode number, as the root of a volume does | Any, with the other nodes' disks replaced |

- **Why no fix exists:** Take two executions. In one, a cluster stops, restarts and compacts. In the other, it stops, and an image starts in its place and compacts. Taking an image writes nothing, so every disk, id, message and object that the nodes read is equal in both, and they act alike. The first must start, and must eventually delete the retired objects. So the second does too. A delay only postpones that. Keeping every object from before a start would prevent it, but each restart would then leak all those objects for good. Addresses tell nothing, because an image forms a quorum only at the addresses in its logs.
- **Test:** `known-bugs/disk-image-deletes-original-objects/repro.py`.
