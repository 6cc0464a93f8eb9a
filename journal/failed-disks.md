# Noticing a store's failed disk

**Problem.** A store whose disk failed every operation stayed `up` and confirmed its copies from memory. `check-stop` counted it, and repair waited for the hourly scrub.

| Option | Result |
|---|---|
| Exit at the first I/O error | Rejected. A shortage of descriptors or one bad sector would stop all stores that meet it, although their other blobs are readable. |
| Count the errors of real operations | Rejected. An idle store has none, and the page cache answers reads of a dead device. |
| Probe with a synced write, and treat its failure as a stall | Built first. A stalled store refuses its peers' lookups, and they wait 30 s for it. `CopySafetyTest.repairSkipsStoreWhoseWritesFail` failed, because repair used to pass over such a store at its first failed write. |
| The same probe, but a failing store answers that it has no copy | Chosen. Peers try to write, fail, and place the copy elsewhere at once. The time still counts in `disk_stall_millis`, so the existing rule removes the store from their views after 30 s. |

A probe that hangs is not counted, because the stall of real writes already measures that, and a slow sync on a busy disk must not move copies. A failure on a file system without free space is not counted either.
