# Import speed

## Problem
[The first pipeline](import-pipeline.md) took 17 to 22 s for 100M Parquet rows on 8 cores, against a target of 10 s. A profile of a warm import of 30M rows gave the gateway 790 ns a row:

| Work | ns a row |
|---|---|
| The Parquet library, of which Snappy 42 | 165 |
| Writing segments | 136 |
| Sorting, packing and spilling runs | 106 |
| Garbage collection | 70 |
| Converting cells, mostly hashing keys | 66 |
| Reading partitions | 49 |
| Upload, hashes, sending to the stores, compilation | the rest |

The stores took 175 ns, and the client 60. The first import of a fresh gateway took 20 CPU seconds more.

All timings shared the host with other builds and clusters (load 60 to 105 on 32 vCPUs), although the 8 vCPUs were exclusive. Equal runs of 100M rows differed by up to 2 s, so most changes are given by their part of the profile.

## Changes
| Change | Its own gain |
|---|---|
| One distribution sort for runs and segments, division by a modular inverse, and a key dictionary that the runs share (4843af1) | Segments 136 to 98 ns, partitions 49 to 24, runs 106 to 84. The segments of 8M rows have the same checksum as before |
| Parquet pages are decoded by the converting task, and dictionaries stay coded (27300c1) | Library and conversion 231 to 131 ns. Reading 30M rows 1.9 to 1.1 s |
| Partitions are grouped by key as they are unpacked (af6c688) | None alone: the writer went from 88 to 72 ns and the partition from 19 to 37. It lets the check for repeats use one small map for each key |
| The packer gathers blocks of 1,024 rows itself (af6c688) | Writer 72 to 62 ns |
| A large file is sent tail first and decoded while it arrives (af6c688) | Upload and reading 5.9 to 6.2 s before and 5.2 s after, with a change of collector in between. Less than the upload's 2 s, because the upload itself needs 10 CPU seconds |
| Partitions reuse their arrays (af6c688) | Not isolated. Afterwards about 20 of 195 collections fell into the staging phase |
| Pages share a buffer, runs are stored by field, and 10 tasks run instead of 12 (df5490d) | Pauses 1.6 to 1.1 s; gateway 74 to 68 CPU seconds |
| A young generation of 1 GB instead of 256 MB | Gateway 68 to 61 CPU seconds |
| Partitions list keys in their stored order (814591c) | Within the noise |

## What failed
- **Gathering inside the packing loop** saves two passes over each column, and made the writer slower: 72 to 95 ns. I had taken it for bound by memory bandwidth. It is bound by latency, and only a loop that does nothing else keeps many cache misses in flight.
- **Huge pages** for the gateway added 10 s of system time to most cold imports, because this VM must first get fresh memory from its host.
- **Chunks of 62,000 rows** instead of 131,000 fit the cache better, but double the work per key and chunk: 13.8 s against 14.0.
- **Snappy in Java** (aircompressor) took 46 to 48 ns a row, and the native library 42 to 50.
- **No spill for nearly sorted input** was not built. In `intraday`, rows arrive up to 8 hours late in a session of 6.5, so no partition is complete before the file ends. Reading the file twice would repeat 130 ns of decoding to save about 105 of spilling and reading back, and separate segments for late rows would slow every scan.

Two libraries' details cost time. `Files.write` writes in pieces of 8 KiB. Hardwood's decompressors return a thread's reused array, which is longer than the page, so the reader limits every decoder to the page's bytes.

## Other inputs
Seconds through the command line, in this order on one cluster after one import of 8M rows. The release was timed twice and 274782d once.

| Input | Release 0.1.0 | 274782d |
|---|---|---|
| 30M rows in known-time order | 6.6, 9.1 | 4.4 |
| 20M shuffled, written by Polars | 5.1, 6.8 | 3.1 |
| 20M sorted by key, written by Polars | 3.5, 4.1 | 2.8 |
| 7.9M without record ids, checked for repeats | 3.1, 2.6 | 1.6 |
| 8M as Arrow | 4.5, 4.8 | 2.3 |
| 5M as CSV | 9.2, 9.4 | 5.3 |
| 2,000 Parquet files of 1,000 rows | 6.6, 8.5 | 2.2 |
| 2,000 CSV files of 1,000 rows | 8.7, 8.2 | 3.7 |

CSV was the worst gap, at 10 µs of CPU a row. An offset such as `+0000` failed the formatter once, then went through two regular expressions and the formatter again. With a direct parser for the common spellings (4cc67a0), a row takes 3.6 µs. One thread still splits a file into fields, at about 1M rows/s; moving the creation of strings off it did not remove that bound. Small files gained nothing from the parser (10.8 s in one slow run) until they were sampled and read in parallel.

Of 100 generated variants of a CSV and a JSON Lines file, none was misread, and 24 were refused with their cause. One makes a column text: the JSON string `"n/a"` as its only value.

## Distance left
The target is missed. Alternating on fresh clusters, `intraday` took 31.3, 31.7 and 27.6 s with the release, and 13.3, 13.7 and 13.3 s with 88922a8. The release had taken 17 to 23 s on an idle host, so these conditions were worse; the new code was not timed on an idle one. Other changes to the stores, the transport and the JVM options are part of the gain.

The cluster uses 86 to 92 CPU seconds, and 8 cores have 80 in 10 s:

| Part | CPU seconds |
|---|---|
| Gateway: upload, decoding and runs | 30 |
| Gateway: partitions, segments and sending | 24 |
| Gateway: compilation and garbage collection | 9 |
| Three stores | 19 |
| Client and coordinators | 7 |

Of these, 13 are fixed by the formats: Snappy once, and SHA-256 of the file once and of the segments four times. The disk is a second bound. No segment can be written before the last row is read (5.4 s), and then 5.5 GB go to one disk at 1.0 to 1.4 GB/s, with the disk 80 to 98% busy. Starting and ending take 1.4 s.

Not tried: writing the segments of time-ordered files while later rows are read, compiled code from an ahead-of-time cache, and overlapping the upload of a bundle or from Python. [Import formats](import-formats.md) continues with CSV and Feather.

## Release 0.6.0
The target was half of 0.5.0's time for 100M rows. It is missed, and the importer's pipeline was not changed. Only 30M rows of `intraday` were timed, to fit 5 GB of disk: through the command line, on 8 vCPUs, with three alternating new clusters and a disk that had other work.

| | 0.5.0 | Now | Now, with the cluster in memory |
|---|---|---|---|
| First import, s | 7.5, 7.5, 8.1 | 8.6, 8.1, 7.5 | 7.8 |
| Second import, s | 4.4, 4.3, 4.1 | 4.8, 4.8, 4.5 | 4.0, and a third 3.8 |
| Its reading, s | 1.7 to 1.8 | 1.6 to 1.7 | 1.6 |
| Its storing, s | 1.6 to 1.9 | 2.1 to 2.3 | 1.5 |
| Its CPU seconds: gateway; all | 15 to 17; 23 to 25 | 14 to 15; 24 to 25 | 15; 23 |

So a warm import is about 9% slower than before. The loss is in storing, and disappears without a disk. I attribute it to the [order of writes](../docs/formats/store.md#order-of-writes), which syncs a segment every MiB, but did not isolate that.

Half would be 2.1 s, and two bounds are above it. Three copies are 1.65 GB, which this disk took 1.6 s to write even under 0.5.0, and the command needs 0.7 s besides. And 24 CPU seconds are 3 s on 8 vCPUs. A profile of two imports has no part that would halve them:

| Gateway | ns a row |
|---|---|
| Decoding and converting, of which Snappy 49 | 99 |
| Sorting, packing and spilling runs | 87 |
| Reading partitions | 70 |
| Writing segments | 75 |
| Receiving, storing and hashing the upload | about 70 |

The two phases could overlap, even with late rows. No row is known before its event, so a file in the order of known times that is read *backwards* completes its partitions from the newest on, and the statistics of its row groups say when. That would hide the disk behind the CPU and save most of the spill, which I estimate at a quarter of the time. It was not built: the client must then upload backwards too, an error must still name the first bad row, and the result would still miss the target. Writing late rows as segments of their own would slow every scan instead.
