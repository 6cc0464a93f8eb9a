# Trusting mapped files

## Problem

A worker verified a segment when it downloaded it, and then read it from a mapped file for hours. The
kernel can evict a page and read it again, so a faulty disk could have put a wrong value into a permanent
result. The fault campaign could not show it: the files are unlinked, so its bit flips never hit them.

## Options

| Option | Outcome |
|---|---|
| Checksum each segment at every use | Not built. It reads all columns, where a scan reads some, and a page can still change after the check |
| Keep segments in anonymous memory, with checksummed files behind it | Not built. It is exact, but that memory cannot be reclaimed, and a worker does not know how many others share its host |
| Lock the pages while they are in use | Needs a raised `RLIMIT_MEMLOCK` |
| Checksum after each use, but only if the process had a major page fault since the last check | Chosen: `MappedCopy` |

A page comes from the disk only through a major fault, or the read-ahead that one starts, and no other
process can open an unlinked file. So while the cache fits in memory, the check is one `getrusage` call.
Otherwise it is one CRC-32C of the segment, beside the disk reads that made it necessary. It runs before
a bar block is cached or a live step is computed, so nothing derived from damaged bytes survives. The
task resumes with a new download. `MappedCopyTest` changes a page on the disk behind the page cache.

A page that is read wrongly, evicted, and read correctly again within one use would go unnoticed.

## Reusing the cache after a restart

Not built. The files would need names, and any process could then change or truncate them without a page
fault. Each would also need a full verification at its first use.
