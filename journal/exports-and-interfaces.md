# Exports, and the gaps between interfaces

## Problem

Only Arrow results had been tuned. Timing every operation through every interface showed two
outliers. On 4 million rows of 8,000 keys, results took 0.5 s in Arrow, but an export took 6 s in
Arrow and over 9 s in CSV or Parquet, and a Python subscription took 6 to 8 s.

## Exports

Seconds through curl, without each first call. The steps were measured in turn on 16 shared vCPUs at
load averages of 15 to 80, so only the profiles and the large differences are reliable.

| Step | What the profile showed | Arrow | CSV | Parquet |
| --- | --- | --- | --- | --- |
| Release 0.2.0 | | 6.2, 6.6 | 9.9, 10.0 | 9.4, 9.4 |
| Gather rows by column | 67% in copying single rows: a cache miss a column, and a hash of the key | 4.9, 3.7 | 9.0, 9.5 | 8.3, 8.1 |
| Encode a dictionary once, format timestamps directly, encode while reading (not measured apart) | keys were 32% of Arrow and 51% of Parquet; `Instant.toString` was 25% of CSV | 2.8 to 3.0 | 2.7 to 2.8 | 6.3 to 7.2 |
| Counting sort; Parquet dictionaries only for strings | 28% in the radix sort; dictionaries of unique timestamps were built and discarded | 1.7 to 1.8 | 3.1 to 4.6 | 6.3 to 6.6 |

I expected the gather to fix all three formats. It moved the cache misses to the writers, because a
batch of 8,192 rows used nearly every key once.

I also blamed Parquet's dictionaries wrongly. The file had 416 row groups instead of 7: my change had
not reset the group's byte count, and no test crossed a group. `ParquetTableWriterTest` does. The
dictionary setting stays without a measured gain of its own. It made a result file 2% larger.

Release 0.2.0 against 4b352b9, alternating on 8 exclusive vCPUs, after one call each:

| Seconds | Release | 4b352b9 |
| --- | --- | --- |
| Export, Arrow | 4.29, 4.92, 4.71 | 1.25, 1.01, 1.15 |
| Export, Parquet | 5.53, 7.34, 7.50 | 1.20, 1.30, 1.33 |
| Export, CSV | 7.16, 8.32, 8.70 | 1.43, 1.65, 1.61 |
| Results, Parquet | 1.76, 1.62, 1.47 | 0.94, 0.83, 0.94 |
| Results, CSV | 1.27, 1.34, 1.30 | 1.01, 1.03, 0.96 |

The Arrow export has about 165 MB, or 0.1 s of loopback socket. The rest is one thread that decodes,
sorts and gathers. Several ordinal ranges in parallel would gain more, but multiply a scan's heap.

## Python subscriptions

The client spent 5.9 s of CPU time on parsing numbers from JSON, and 8.1 s if it built tables. With
Arrow rows inside the events (f12c4cb), tables take 1.9 to 2.4 s. `to_pylist` then made `Window.values`
slower than before, at 10.6 s; unpacking the buffer takes 5.2 s. These are single runs on shared
vCPUs. Base64 and the JSON envelope remain, because CBOR would need another dependency.

## A roll-up during a download

A reader that found a listed blob retired read the whole roll-up in its place, once for each retired
blob. It now lists those windows again and keeps the last replacement. Reusing any open blob that
contains the window would save the listing, but a blob can hold windows that it did not publish.

## Left

- `feed send` decodes CSV on one thread, at 0.6 million rows a second with the JVM's start.
- `results get --follow` encodes and flushes each window by itself, and takes twice as long as a
  download. That is still over a hundred windows of 8,000 keys a second.
- `results hashes` and a selection of one key read whole blobs, which is the unit that has a hash.
