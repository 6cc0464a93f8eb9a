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

Not built at first: the files would need names, and any process could then change or truncate them without a page
fault. [worker-memory](worker-memory.md) added it, with a check of the modification time.

## Pages that change

Live and replay lookbacks spill to mapped files too, and those had no checksum. `MappedCopy` does not
fit: the pages change all the time, and one major fault would cost a pass over up to 16 GiB.

| Option | Outcome |
|---|---|
| Never spill | Not built. The default lookback would shrink from 40 minutes of the full feed to 80 s |
| A checksum in each row | Not built. A lost write leaves old rows with valid checksums, and it takes a sixth more space |
| CRC-32C of each page | Not built. The JDK cannot resume one, so each append would read the page |
| A sum of word hashes for each page of 32 rows, on the heap; reads go through a verified copy | Chosen: `PageChecksums` |

No window remains between the check and the use. A truncated or unreadable file raises the JVM's
`InternalError`, and no step is computed. `MappedViewTest` covers bit flips, a lost write and truncation.

`LiveFolderBenchmark` with `1s VWAP`, on one thread of a machine with a load average of 12 to 45, two runs
each. `-Dfenceline.mappedDirectory` maps every page. Mapped pages without checksums were not measured.

| Change | Commit | Closing a step, median ms: native | mapped |
|---|---|---|---|
| No checksums | 9491b04 | 10-12 | |
| Every access verifies its page | cbe781b | 12-13 | 21-22 |
| One verification for a key's read of a page, and salts from an array | b032af3 | 11-14 | 15-17 |

In profiles taken side by side, advancing took 2,383 samples without checksums, 2,504 with native pages
and 3,191 with mapped ones. Most of the difference is cache misses: a read of a few rows loads the whole
page. An insertion out of order still verifies its page about five times. A cache of the last verified
page could save about 6% of the mapped case, and was not built.
