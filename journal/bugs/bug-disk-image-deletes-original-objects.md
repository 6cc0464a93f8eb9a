# A current image of a cluster's volumes deleted the original's objects

The image still cannot be detected, but its deletions are delayed and can be undone.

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

- **Why no detector exists:** Take two executions. In one, a cluster stops, restarts and compacts. In the other, it stops, and an image starts in its place and compacts. Taking an image writes nothing, so every disk, id, message and object that the nodes read is equal in both, and they act alike. The first must start, and must eventually delete the retired objects. So the second does too. Keeping every object from before a start would prevent it, but each restart would then leak all those objects for good. Addresses tell nothing, because an image forms a quorum only at the addresses in its logs.

## The fix

An earlier version of this entry rejected a delay because it only postpones the deletion. That was the wrong test: the original notices the image as soon as it runs, so postponing is enough if it then has a way back. A dead object now stays for `--delete-after`, 7 days by default, and `cluster reclaim-bucket` supersedes the image. The options were compared by reasoning, and only the chosen ones were built.

| question | chosen | rejected |
|---|---|---|
| where a pending deletion is recorded | in the group's log. It is then part of the image's state, so superseding the image cancels all its deletions with one write for each group | a tombstone object cannot be written at a quota, and the original would have to find and delete each. A store's file is lost when another store takes over the collection |
| the bucket's clock | the `Date` header of a listing of one key, requested after the verdict | the marker's modification time needs a write for each reading. A node's clock can jump, as that of a resumed image does |
| the image's own objects | the takeover counts their tokens as issued, so they are dead, and stay for the delay as well | without that, the original issues the same tokens, and each such move fails its verification. A token epoch makes them `unknown`: they would stay forever, and their blobs would be salvaged under ids that the original uses for other content |
| where the alert is recorded | in the group, before the store exits | a store's metric disappears with the store |
| an alert in the image | none. It would have to fire for a week after every restart | alerting on a new host name or machine id is another detector, and fires for every container |

A takeover restarts the delay of every dead object. Otherwise an image that was stopped for a week and then given the bucket by mistake would delete at once. Its new owner token exceeds the marker's even if the image's clock is ahead, because the image accepts any marker between its first and previous tokens.

`ObjectCollector` is the only caller of `DELETE`, and objects are written with `If-None-Match`, so no other path destroys one. It now also verifies the owner before it salvages an `unknown` object, which may be an image's. That was found by reading, and has no test.

- **Test:** `BucketTakeoverIT` runs the whole story with the default delay, and advances only the `Date` header. The mutation `deletion-delay` makes it fail. `TierLedgerTest` covers the commands.
- **Cost:** The bucket holds a week of dead objects, also at its quota. A page with dead objects costs one more query and listing. A store that dies between a deletion and its `CompleteDeletions` leaves one small record for each object.
- **What remains:** An original that stays stopped for the whole delay still loses the objects, and no alert tells of it.
- **Independent trial:** Another model ran a cluster and its copy at once on one MinIO bucket, with a delay of 60 s. Both took feeds and compactions while the bucket was reclaimed six times, and both exported all their rows after each round. The last owner deleted the dead objects between 57 and 66 s after its takeover, and kept its own rows. The superseded copy still accepts writes, and warns.

## The default of 7 days (KB1)

- **Found by:** a reviewer of the known issues, a model.
- **Symptom:** If the original stayed stopped for 7 days, its image deleted objects that had no other copy.
- **Cause:** The delay was a default, and only the original can notice an exact image.
- **Fix:** Nothing is deleted without `--delete-after`. The value that 0.6.0 stored by default counts as not asked for.
- **Test:** `BucketTakeoverIT.deletesNothingUnderTheDefaultOfRelease060`.
- **Cost:** By default the bucket keeps every dead object. An operator who had asked 0.6.0 for exactly 7 days must ask again.
