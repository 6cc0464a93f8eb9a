# Parquet URLs, and the speed of a dataset's view

## Problem

A download had no length and ignored `Range`, so a query engine could not skip anything, and a question about a sweep of 50 runs needed 50 whole downloads. Reading 3.8 million records took twice as long as importing them.

## A file of results

| Option | Outcome |
|---|---|
| Write the file with parquet-java, and cache it on the gateway | Not built. The first request would encode a whole run on each gateway, and the library does not promise equal bytes in two processes |
| Scan the values once for their sizes, and encode chunks on demand | Not built. It gives statistics of the outputs, but the first request still reads the whole run |
| **Chunks whose size follows from the row count** | Chosen. The footer needs only the blobs' indexes |

The obstacle is nulls: Parquet stores no bytes for them, and its specification forbids padding in a page. A page can be Zstandard data, though, and Zstandard has skippable frames. So an output's page is one frame of raw blocks and a skippable frame up to the fixed size. pyarrow 25, Polars 1.44 and DuckDB 1.5 read it. The footer's `total_uncompressed_size` is then an upper bound. A decoder without skippable frames would fail with an error.

The page header holds the page's size as a varint, so the header's length depends on itself, and at a varint's boundary there is no solution. Chunk sizes are therefore 63 modulo 64.

## A file of a dataset

A view's row count is known only after the merge, and segments are sorted by key, so encoding one row group again would load nearly all segments. The gateway therefore writes the chunks to its disk, with a checksum for each. In key order no filter on time could skip a group, so each block of 4 million cells is cut at quantiles of its event times.

## Credentials

Polars sends no header to an HTTP store, so the credential is in the path. Its signature covers the hash of the user's token, which makes every existing revocation apply without a table of URLs.

## Measurements

One gateway, one worker and the client shared 16 vCPUs at a load average of about 60, so the byte counts are more reliable than the times. The data has 3,000 keys and 1,258 days. Each query ran three times with Polars' `scan_parquet`, and once through a counting proxy.

| File | Query | Fetched | Requests | Time |
|---|---|---|---|---|
| 40 outputs, 2 years: 716 MB; its URL took 0.2 s, or 0.7 s in a cold gateway | one output, one month | 1.0 MB | 7 | 0.09 to 0.28 s |
| | one output | 18 MB | 44 | 0.8 to 1.8 s; a download of it took 0.9 s |
| | all outputs | 712 MB | 125 | 2.9 to 5.5 s; a download took 1.7 to 2.2 s |
| a sweep of 20: 731 MB; its URLs took 1.0 s | one month, by parameter | 53 MB | 110 | 0.5 to 0.6 s; 20 downloads took 2.7 s |
| the dataset: 135 MB; its URL took 2.2 to 3.9 s | one column, one month | 23 MB | 22 | 0.07 to 0.11 s |
| | one column, one key | 11 MB | 14 | 0.03 to 0.05 s |

## The view's merge

The merge allocated an object for each row, compared keys as strings, and took each row through the priority queue. Now a cursor leaves the queue for a whole run of rows, and runs are copied by column. These are the last three of four alternating trials with 3.8 million records and five value columns, on 16 vCPUs that ran nothing else, in seconds:

| | 0.5.0 | Now |
|---|---|---|
| `import_frame` | 1.04, 0.82, 0.97 | 0.92, 0.94, 0.83 |
| `read_dataset(...).to_pandas()` | 2.97, 3.40, 3.14 | 0.76, 0.82, 0.80 |
| the gateway's CPU time for that read | 3.1, 3.6, 3.4 | 1.0, 1.0, 0.9 |

In the first trial, with a cold gateway, the read took 3.5 and 1.3 s, and the import 3.0 and 2.8 s. On shared cores the read took 1.0 to 1.5 s and the import 1.7 to 2.2 s. With TLS on shared cores the read took 2 s.

## What is left

- DuckDB's `httpfs` is untested. conda-forge's build of it is unsigned, and DuckDB refuses to load it by default.
- The gateway reads all outputs to send one, because a stored chunk's checksum covers all its columns.
- The view's merge uses one thread. The same thread encodes and sends, and no method has over 15% of its profile, so the next step is to merge ranges of keys in parallel.
