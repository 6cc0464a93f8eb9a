# A current image of a cluster's disks deletes the original's objects

Open.

- **Found by:** the developer of `directory-copy-deletes-original-objects`, a model.
- **Symptom:** An image starts before its original has run again, and compacts a dataset. That deletes objects of the original, whose stores then refuse to start and name the cause.
- **Cause:** The image has the current owner token, so it becomes the owner.
- **Attempt:** [Owner markers](bug-outdated-image-deletes-original-objects.md) refuse an image once its original has restarted, deleted an object or run for about 30 s. A forced recovery from an image is accepted if a voter has been down since it was taken, as a recovery from that voter must be.
- **Why no fix exists:** Take two executions. In one, a cluster stops, restarts and compacts. In the other, it stops, and an image starts in its place and compacts. Taking an image writes nothing, so every disk, message and object that the nodes read is equal in both, and they act alike. The first must start, and must eventually delete the retired objects. So the second does too. A delay only postpones that. Keeping every object from before a start would prevent it, but each restart would then leak all those objects for good.
