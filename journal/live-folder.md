# The live folder

## Problem

Live bars must equal batch bars bit for bit, at 150,000 events/s, with revisions hours late and flat
memory.

## Design

Only a revision inside a lookback can change a result. So the folder keeps the current view of those
event times, in per-key pages outside the heap, and folds cells with the batch code. Rejected on
estimates, not built:

- Running accumulators alone cannot undo a revision without the old version, so they need the same store
  and a second implementation of each aggregate.
- Keeping the feed batches as the store makes each revision search every batch since its original.

## What was tried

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

## Roofline and what is left

A row is written once and read once, about 100 bytes: 1.5 ms for each second of feed at 10 GB/s. The
folder takes 85 ms, bound by memory latency. Shards divide the close but gain little throughput here:
every shard walks each batch's keys, and they synchronize after each 10 ms batch.

Memory follows the lookback plus `max_age`: 330 MB for this benchmark. `latest(x, 1d)` on the full feed
therefore retains a day of records (about 22 GB an hour), although it reads only each key's last few.
Loading older rows from segments on demand would fix that.
