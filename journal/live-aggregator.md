# The live aggregator

## Problem

Live bars must equal batch bars bit for bit, at 150,000 events/s, with revisions hours late and flat
memory.

## Design

Only a revision inside a lookback can change a result. So the aggregator keeps the versions with those
event times, in per-key pages outside the heap, and folds cells with the batch code. Rejected on
estimates, not built:

- Running accumulators alone cannot undo a revision without the old version, so they need the same store
  and a second implementation of each aggregate.
- Keeping the feed batches as the store makes each revision search every batch since its original.

## First design: columnar pages and key shards

`LiveFolderBenchmark`, three aggregates, 1 s bars, 30 bars of lookback, on a machine with a load average
of 8 to 60 from other work.

| Change | Commit | Times real time | Closing a step, median ms |
|---|---|---|---|
| Each row goes straight to its key's pages | 6582cb9 | 5-7 | 35-38 |
| Rows buffered and grouped by key; keys of up to 7 bytes looked up as a `long` | f856658 | 8-11 | 35-42 |
| Cells of 256 rows or more revised through a summary, not refolded | 46d6a2a | 8-11 | 30-33 |
| Buffer gathered in a separate loop; one thread | b831562 | 11-12 | 28-30 |
| Four key shards on four threads | b831562 | 13-17 | 11-12 |

With 10 s bars, summaries took the median close from 164 to 114 ms (one run each).

Flushing the buffer at shrinking intervals before each as-of time (0d65ae1) targets the 31% of a close
that a cluster's profile showed in that flush. On an overloaded machine, three runs side by side gave
medians of 113 to 179 ms against 131 to 224, which does not establish the gain.

Wrong guesses:

- I estimated 60 ns a row and measured 1,000. A 10 ms batch has one or two rows a key, and every visit
  to a key missed the cache about ten times.
- I expected refolding busy keys to dominate the close. Removing it gained 15%; the rest is visiting
  8,000 cold keys, which only threads reduced.
- A buffer of 80,000 fields against 400,000 made no clear difference, nor did huge pages for the heap.

## Second design: row-major pages, shared scans, work ahead

The first design cost about 500 ns a record, and closing a step was half of a window's lag. Its last
commit is c918ec4. The same benchmark, on one thread, beside other memory-bound work; each range is two
or three runs:

| Change | Commit | Times real time | Closing a step, median ms |
|---|---|---|---|
| First design | c918ec4 | 13-16 | 20-23 |
| Row-major pages of 32 rows, dense arrays for each key's last page, decoding by column, revisions folded before the as-of time | e2e5b39 | 15-20 | 11-14 |
| Loops that only touch the next rows, so that their misses overlap | e2e5b39 | 19-20 | 9-10 |
| Huge pages for the slabs, through a glibc tunable | not kept | 20-25 | 7-9 |

In a cluster the same code took 200 ms for each second of feed, not 50. It ran 180 times a second, each
time with cold caches, and 50 streams had 98 scans. `LiveBenchmark` on 8 cores, one run each:

| Change | Commit | Streams | Its own effect |
|---|---|---|---|
| One scan for aggregates that differ only in their keys; the new bar folded early, 32 keys in a table | 862135d | 50 | closing a step 62 to 10 ms |
| Polls at shrinking intervals, and one request for an advance's batches | 862135d | 50 | 90 to 12 advances a second and worker; their RPC threads from 0.2 to 0.05 cores |
| Both together | 862135d | 50 | lag p50 135 to 68 ms; a worker from 0.56 to 0.36 cores |
| Scans close in parallel | f70c773 | 1 | closing a step 11.6 to 7.3 ms |
| Columns gathered by a loop in `PackedLongs`, not by `get` | f70c773 | replay | unpacking from 18% to 8% of the workers' CPU time |

A segment's pending rows were scanned at every step, so 12,708 steps over one segment took 8 to 14 s.
They are split at their median known time when a pass drains less than a 32nd of them.

Wrong guesses:

- I estimated 40 ns a row for row-major pages, and measured 380. In this virtual machine a dependent miss
  costs about 300 ns and an overlapped one 45, and 16,000 keys' last pages exceed the TLB.
- I expected huge pages to remove most of that. Their gain was within the noise, probably because the host
  maps the guest with small pages.
- I expected folding ahead to make the close nearly free. The busiest keys always change in the last
  milliseconds, and they have over half of the rows.

## Roofline and what is left

A row is written once and read once, about 100 bytes: 1.5 ms for each second of feed at 10 GB/s. The
aggregator takes about 45 ms alone and 100 ms in a busy cluster, bound by memory latency; no part has over a
fifth of it. One block for each second, sorted by key, would make most accesses sequential. I estimate
2.2x from it, or 0.05 cores a worker. It was not built, because late rows and sparse datasets would still
need the pages, and every read would merge both.

Memory follows the lookback plus `max_age`: 330 MB for this benchmark. `latest(x, 1d)` on the full feed
therefore retains a day of records (about 22 GB an hour), although it reads only each key's last few.
Loading older rows from segments on demand would fix that.
