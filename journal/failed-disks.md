# Noticing a store's failed disk

**Problem.** A store whose disk failed every operation stayed `up` and confirmed its copies from memory. `check-stop` counted it, and repair waited for the hourly scrub.

| Option | Result |
|---|---|
| Exit at the first I/O error | Rejected. A shortage of descriptors or one bad sector would stop all stores that meet it, although their other blobs are readable. |
| Count the errors of real operations | Rejected. An idle store has none, and the page cache answers reads of a dead device. |
| Probe with a synced write, and treat its failure as a stall | Built first. A stalled store refuses its peers' lookups, and they wait 30 s for it. `CopySafetyTest.repairSkipsStoreWhoseWritesFail` failed, because repair used to pass over such a store at its first failed write. |
| The same probe, but a failing store answers that it has no copy | Chosen. Peers try to write, fail, and place the copy elsewhere at once. The time still counts in `disk_stall_millis`, so the existing rule removes the store from their views after 30 s. |

A probe that hangs is not counted as a stall, because the stall of real writes already measures that, and a slow sync on a busy disk must not move copies. Its duration is `disk_probe_millis`, which counts only for the status, `check-stop` and a restore. A failure on a file system without free space is not counted either.

## A coordinator's stalled disk

A leader commits through its followers, and its heartbeats need no disk. So it kept leading until JRaft's queue of 4,096 entries was full, and then refused every write.

| Option | Result |
|---|---|
| Transfer the leadership | Rejected without a trial. A leader that steps down writes its new term under JRaft's lock, so it would hang while clients still reach it. |
| Exit after any long stall | Rejected. A stall of shared storage would end all coordinators, and then need an operator. |
| Exit if the commit index is far ahead of the own log | Rejected. A snapshot blocks the applying thread on that disk, and the index then stops. |
| A leader exits after 30 s if the other voters with working disks are a majority | Chosen. The script's 9,600 batches were all acknowledged. |

The watchdog counts its own rounds, so a paused process measures no stall. A follower stays, because it harms nothing and its disk may return.
