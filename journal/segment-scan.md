# Stage 1: from segments to versioned bars

## Problem

Stage 1 reads every record of a run, and 2% revisions reach most busy bars. The goal was well under
1 CPU-second for 100 million rows. **It was missed:** about 1.0 s for daily bars and 1.5 to 2.3 s for
minute bars. [batched-folds](batched-folds.md) continues this entry.

All figures are seconds on one thread from `BarBlockBenchmark`, as the range of five runs after a
first one. The 32-vCPU machine had a load average of 8 to 65 from other work, and equal code varied by
up to 1.5x, so smaller differences below are not established.

## Decisions made before measuring

- **Exact sums.** The language needs a sum that does not depend on invisible versions. Rescanning a bar
  at each step that changes it does that, but the busiest key has 12,800 rows a minute, revised at about
  100 steps: five times the whole input for one key. An exact sum, rounded once, has no order, so a
  revision subtracts and adds. Such accumulators had been ruled out because of rounding, which an
  exact sum does not have. Minimum and maximum rescan only when the extreme is removed; only `product` always
  rescans. A rescanning sum was not built.
- **Joins expand rows.** A row whose `asof` or `previous` value changes becomes several rows with disjoint
  steps, so folds and nested joins have no special case.
- **`max_age` widens on demand.** A key loads 4 earlier rows, and 8 times more while a lookup could
  depend on rows that were not loaded.
- **One format** for feed batches and segments, so that every reader has one path. Its cost is the last
  row of the second table.

## What was tried

| Change | Commit | `INTRADAY VWAP` | `DAILY RANGE` |
|---|---|---|---|
| Bit-packed columns, all four decoded key by key; double-double sums | 6582cb9 | 3.4-4.0 | 2.4-3.1 |
| Revision index, times read only at bar boundaries, 16- and 32-bit value codes | a4a1997 | 2.4-3.4 | 1.9-2.1 |
| Sums in two biased fixed-point doubles: 5 additions a value, not 13 | a4a1997 | 2.5-3.0 | 1.3-1.9 |
| Decode windows of 2,048 rows across keys; prefetch event times | 81b7321 | 2.0-2.3 | |
| Segments that end at round times, so that blocks do not cut them | 81b7321 | 1.9-2.4 | 0.95-1.2 |
| Final code, two sets | 9b705a7 | 1.5-2.3 | 0.87-1.2 |

The round-time row changed the generated data too (400 minutes for 390, 50 days for 60). On the
Parquet benchmark files, cut at round times, the final code takes 1.6-2.0 and 1.1-1.3 CPU-seconds.

| Other case | Before | After |
|---|---|---|
| `END_OF_DAY` (10M rows): blocks built in tiles of 64 keys, one copy fewer, one-row sums (3a7a4bd) | 1.3-1.7 | 0.93-1.2 |
| `SPARSE` (20M rows), the same | 2.7-3.6 | 2.2-3.0 |
| 6,000 uncompacted feed batches: combined 128 at a time before the scan (9b705a7) | 7-11 | 2.9-5.4 |

Wrong guesses:

- I estimated 0.8 s for the first version by counting instructions. Cache misses dominated: a median key
  has about 30 rows a segment, too few for vector loops or the hardware prefetcher. Aligned codes still
  took 19% of the profile until the windows spanned keys, and about 8% after.
- For feed batches I blamed the loop over keys times segments. Making it a scan of one `int[]` changed
  nothing (10-11 s to 7-11 s). The misses were in the runs that did have rows.
- Transparent huge pages: 1.6-2.0 against 1.5-2.3, no measurable gain.
- With 20% revisions, searching for the rows near a bar's end instead of walking back: 5.9-7.5 to
  4.6-8.1, no measurable gain.

## Roofline and what is left

Minute bars must read 4 bytes of values, 5 of event time and 0.5 of index a row: 0.1 s at 10 GB/s.
Two exact sums are 10 additions a row, on two pipes at about 3 GHz: 0.17 s. The 9 million cells and 3.4
million indexed rows need about one mispredicted branch each per aggregate: 0.1 s. That makes an
estimated 0.4 s, and the code is 4 to 6 times above it. The profile is flat: sums 24%, nothing else
above 6%. Not tried: integer sums without the exactness check, and one pass for all aggregates of a cell.

With 20% revisions (`REVISED`, 4.6-8.1 s), late rows are too many to be stored as exceptions, so they
are not indexed and every row's known time is read singly. Choosing the index's threshold apart from the
column's width would remove about a fifth of that profile.

The index and the wider codes cost 0.7 bytes a row (17.2 to 17.9). The writer, a radix sort of (key,
time prefix, row) words, gave 5.5 to 7.8 million rows/s on these two shapes and was not tuned.
