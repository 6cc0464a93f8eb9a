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

[Garbage collection](garbage-collection.md) has the measured heap per blob and reclaim times.
