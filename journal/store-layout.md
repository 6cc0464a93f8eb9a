# Store layout and repair

**Problem.** Blobs range from a 200-byte live window to a 32 MB segment. Small ones must share
fsyncs, orphans must give their space back within a minute, and a flipped bit must cost one blob.

| option | why not, or why |
|---|---|
| a file per blob | two fsyncs and an inode for each live window |
| small blobs in RocksDB | one corrupt block stops compaction and makes the database read-only, so one bit costs every small blob on that store |
| packs with an index in RocksDB | a second fsync, or a recovery scan anyway |
| self-describing packs, index on the heap | chosen |

These were decided by reasoning, not by measurement. The cost of the choice is heap per blob and a
header scan at start.

**No tombstones.** The group that owns a blob already knows whether it is dead, so a restarted store
asks again. That removes a log and a crash case.

**CRC in the header, not SHA-256.** The first sketch stored the content hash, which forces hashing
before the write. With a CRC-32C the hash, the fsync and the token check run side by side, and
scrubbing costs almost no CPU. Readers still verify SHA-256.

**Repair without metadata.** Recording each copy's location in Raft would make a lost store cost one
log entry for each of its blobs. Placement is instead a function of the blob id, and the holders
re-check when the membership changes. Dropping a surplus copy looked unsafe at first: two stores with
different views could each rely on the other. It is safe because rendezvous order is total: a store
relies only on stores that rank above it, so the three best-ranked holders never drop theirs.

**Direct I/O: tried, no gain.** `dd` showed buffered writes at 0.3 GB/s a core against 1.8 GB/s with
`O_DIRECT`, so we expected direct writes to shorten a run. A throwaway program wrote one run's output
as the stores do (56 files of 4 MiB, 16 threads, file and directory fsync), three times each:

| writes | wall ms | CPU ms |
|---|---|---|
| buffered | 118, 123, 150 | 190 to 200 |
| direct | 194, 214, 230 | 150 to 160 |

Only its first, discarded round was slow when buffered (343 ms), which suggests that `dd` measured the
virtual machine's first touch of each page. Direct writes would also send the first read to the disk.

## Small writes

Each small blob had a virtual thread, two writes and a share of an fsync, and the fsync made the scheduler start a spare
carrier thread: spinning and waking were 32% of a store's CPU time under the feed. One queue now gives a batch one write
and one fsync, on a platform thread. With that change alone, 1,000 blobs staged at one instant took p50 82 instead of
124 ms. A request that carries several blobs was not built: the connection's writer already joins a burst's frames.

A caller that had not heard from a store for 50 ms pinged it with every call, which doubled the messages of a stream that
stages once a second. It now pings once a call is 30 ms old, and gives up 120 ms later. A paused store costs one delay of
under 200 ms instead of 307.

## Large writes beside small ones

An fsync waits for everything ahead of it in the device's queue. A throwaway program wrote 16 MB files on nine threads, as
three stores do, and timed the fsync of a 5 kB append. Two runs each:

| large files are synced | MB/s | small fsync p50 ms | p90 ms |
|---|---|---|---|
| at their end | 1,180, 1,376 | 2.8, 2.1 | 97, 97 |
| every 2 MB | 1,454, 1,290 | 8.6, 9.0 | 11, 15 |
| every 2 MB, one at a time in each store | 1,183, 1,225 | 2.4, 2.1 | 4.7, 5.2 |
| every 1 MB, the same | 1,058, 883 | 2.3, 2.8 | 3.3, 5.1 |

`SyncScheduler` allows two at a time, because on saturated cores one descheduled thread would stall all. It is active only
while small blobs are being staged, since the extra fsyncs cost a third more system time. In `StoreBenchmark`, the p99 of
a small blob beside large ones fell from 61 to 33 ms, together with the transport's changes.

Writing into preallocated files took an fsync from p50 1.1 to 0.76 ms, and left its p99 at 6 to 9 ms. This file system has
no journal, so others may gain more. It was not worth zeroing or recycling packs.

## Archives

With a file for each large blob, 30 minutes of feed left 387 files, and a day would leave 17,000.

| option | why not, or why |
|---|---|
| larger segments | a reader downloads whole segments |
| append large blobs to shared packs at once | half of them die within a minute, and their space needs a rewrite or hole punching, which Java lacks |
| move the survivors to 2 GiB packs later | chosen: the same format and the same code as reclaiming. It writes every surviving blob once more, for 0.005 cores a store under the feed and 8% of a store's CPU time under the desk's load |

## Repair

Each copy cost a lookup, a round trip and an fsync of its own. The sender now looks up and pipelines 500 blobs or 4 MiB at
a time, and the receiver writes them through a second queue, so that no commit shares their fsync. Refilling a store with
30,000 blobs took 7.4 instead of 51 s.

[Garbage collection](garbage-collection.md) has the measured heap per blob and reclaim times.
