# The disk path

This supersedes the parts on direct I/O, large writes and archives in [Store layout](store-layout.md).

## Problem

In whole-desk trials on 32 idle cores, the middle half of the interactive runs waited 280 to 550 ms for `fsync`, and the slowest feed
acknowledgement took 16 s. With `fsync` disabled, a lighter mix's p99 fell from 3 to 11 s to 1.3 s. Stores wrote 290 MB/s through the
page cache, where `dd` reached about 350 on those machines. A store synced two pieces at a time in order of arrival, so an interactive
result waited behind a backtest's. It then copied every surviving pack into an archive.

**Roofline.** The device writes 1.0 to 1.3 GB/s from one queue. A 5 kB append with its sync takes 0.8 ms alone, and about 1 ms more for
each MiB that is ahead of it or unsynced in the device's cache. Deleting written bytes costs 0.5 ms a MB, in discards.

All figures below are from a 32-vCPU machine whose disk, and half of whose cores, were busy with other work. Its buffered writes
reached 1,276 MB/s, so it does not reproduce the limit of 350. The likely reason, not tested, is that its memory had been touched before.

## Ordering the processes of a host

| option | outcome |
|---|---|
| slots in a shared file | Not built: a paused or descheduled holder blocks the others until a timeout |
| `ioprio_set` | Not built: the kernel passes 256 requests to the device, so its scheduler has nothing to reorder |
| a fixed rate | Not built: it needs the disk's speed, which varies |
| **wait until the kernel's count of requests in flight is low** | Chosen (`DeviceQueue`). It holds nothing, and also sees logs and other programs. A timeout for each class prevents starvation |

A throwaway C program wrote 16 MiB blobs on six threads, and timed a small append's sync. Three alternating runs of 0.6 s:

| writes | MB/s | small sync p50, ms | p90 | kernel ms a MB |
|---|---|---|---|---|
| as in 0.5.0: buffered, synced every 2 MiB | 836 to 1,106 | 4.9 to 6.1 | 9.7 to 15.5 | 0.6 |
| direct, under 4 in flight, synced every 8 MiB | 731 to 1,090 | 4.8 to 13.2 | 9.6 to 26.0 | 0.3 |
| synced every MiB | 644 to 986 | 3.7 to 5.1 | 7.0 to 8.9 | 0.3 |
| and under 2 in flight | 708 to 940 | 2.9 to 4.5 | 5.3 to 8.2 | 0.3 |
| and from a huge page | 1,026 to 1,059 | 2.3 to 2.7 | 4.5 to 5.0 | 0.3 |
| and with new files preallocated | 1,038 to 1,082 | 2.3 to 2.5 | 4.1 to 4.3 | 0.3 |

**Wrong guess:** that a direct write leaves nothing for a later sync. It stays in the device's cache. The first version (0ff6bc20) synced
every 8 MiB, and made small blobs slower than before. In small pages, a MiB is also two requests, because this device takes 254 segments.

Preallocation gained about 3%, within the noise, and is not used. With a preallocated size, a killed store would also leave intact
headers before missing content.

`StoreBenchmark --stores 4 --streams 100 --warm-up 10 --phases large`, alternating:

| | 0.5.0's writer, five runs | synced every 8 MiB, two | every MiB, from huge pages (55e5d920), three |
|---|---|---|---|
| large blobs with three copies, MB/s | 272 to 301 | 217, 254 | 282 to 297 |
| small blob p50, ms | 2.5 to 3.1 | 5.2, 8.5 | 2.5 to 2.6 |
| small blob p99, ms | 16 to 22 | 27, 39 | 16 to 18 |
| stores' CPU ms a MB | 9.0 to 10.6 | 11.2, 12.4 | 10.3 to 10.9 |

So this benchmark shows **no gain** on this machine, and the stores use about 10% more CPU time. The copy into the cache of recent blobs
costs what direct writes save, and polling the count costs 2%. The benchmark has one class of large writes, and ends before archiving
would start. The desk's interactive and risk runs alone also waited the same 14 ms for `fsync` before and after the first version.

Half the desk on 16 cores with faults, seed 2, one trial each. The workers still wrote cache files in both, and the second also has a scheduler change:

| | before | first version |
|---|---|---|
| slowest feed acknowledgement, s | 3.2 | 1.3 |
| live lag p99, s | 2.4 | 0.6 |
| an interactive run's mean wait for `fsync`, ms | 13 | 28 |
| stores' cores; memory, GB | 1.0; 6.5 | 1.2; 3.8 |

Single trials vary by this much, so they establish nothing. The final version was not measured in this mix. Whether the waits of 280 to
550 ms are gone can only be seen on a machine that had them.

## No archives

Archives existed to bound the number of files, because a blob could only be freed with its file. Large blobs now share packs from the
start, and a deleted one becomes a hole, through `fallocate` and the foreign function API. Without holes, one orphan would force the
rewrite of a whole pack. A gap header keeps the scan at start from reading the hole, or indexing its zeros as a corrupt copy. This removes
the second write of every surviving byte, 60 to 70 MB/s under the desk, and a file creation and directory sync for each blob.

Only results bypass the page cache. `RecentBlobs` keeps the newest in native memory, because arrays that live for seconds would be
copied by the collector or fill its large regions. Repair and scrubbing read them directly, at background urgency.

`PowerLossTest` writes through a file layer that keeps only synced names and bytes. Removing the sync after direct writes fails 4 of its
8 cases, and removing the directory's sync fails all.

## A killed store

Its port refuses connections, so writers and readers move on at once: in `StoreBenchmark --phases kill`, the slowest of 500 writes took
22 to 60 ms, and the slowest read 1 to 63 ms. The larger cost comes 30 s later, when each survivor starts to send repair copies at up to
128 MiB/s. Those reads and writes now have the lowest urgency. Their effect on runs was not measured by itself.

## Dirty pages that remain

Stores sync everything, and compaction has no temporary files. An import's temporary blocks, and a worker's spilled memory, stay dirty
until the job deletes them, and then never reach the disk. An import that outlasts the kernel's expiry time, or exceeds its background
threshold, is flushed in bursts. Writing them early would cost every import 1.5 ms a MB for the write and the discard, so it is not done.

## The result path

A profile of interactive and risk runs gave about 27 ms for each MB, on busy cores where SHA-256 took 1.1 ms a MB. The seven hashes are 28% of
that. They all stay: the stores' hashes are what a receipt proves, the writer's is the end-to-end check, and a whole read is verified by the committed one.

One thread, a result of 3 million rows and 25 MB, least of 25, in ms. The bytes are unchanged.

| step | before | after | change |
|---|---|---|---|
| encoding and hashing in the worker | 101 to 110 | 95 to 105 | keys gathered from a table of words; bitmaps built in a register |
| decoding and packing in the gateway | 22 to 26 | the same | |
| expanding to Arrow in the Java client | 31 to 39 | 26 to 28 | the same gathering, and no allocation for a window's values |

A first version for keys of up to 6 bytes reached 24 ms in the client. It was dropped, because one longer key would disable it.

The gateway also fetches each blob of 256 KiB or more by itself, four at a time, instead of 4 MiB store after store. The client no longer looks
up a run that it has just awaited. Together, `ResultPathBenchmark`'s Arrow download of 10 MB went from 29.3 to 21.5 ms, in one run each, of builds that also differ in other work; its
publication stayed at 61 ms. The path's CPU time is almost unchanged, and far from its floor of 3 ms a MB. What remains in a store is a zeroed
array for each request, and three passes over it beside the hash.
