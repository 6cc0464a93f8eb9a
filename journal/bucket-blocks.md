# Bar blocks for buckets of keys

## Problem

A minute run of the desk cost 25 to 31 core-seconds on a cluster, although one thread evaluates it in 1 to 4 once its bars are
cached. Eight runs computed 50,500 bar blocks. The same bars were scanned and stored under several ids: for 1, 4, 16 and 64
buckets, and for horizons of 512, 8,192 and 131,072 steps. Each bucket's block was also kept twice, by the owner of its time range
and by the owner of the bucket. One layout of seven aggregates over 90 sessions has 13 GB, so the caches never held the set.

All figures are from a 32-vCPU machine whose load average was 35 to 130, with 8,000 instruments and four workers. Each is one trial.

## Changes

| change | commit | reason |
|---|---|---|
| The horizon is the least that covers all versions in a block's segments | bcde1745 | every lookback then shares the block |
| The owner of a whole block cuts a bucket from it, and keeps no copy | bcde1745 | only whole blocks are costly to lose |
| A reader remembers each block's next revision | bcde1745 | two binary searches for each of 80 blocks in every window were 20% of evaluation |
| 16 buckets, or 64 above 5 GiB | 606bf85e | one set of slices |
| No sharing of a column that is restated over more bars than a block has | 606bf85e | `ret` was bought with a retention of 16,384 in blocks of 1,024 bars, and two runs took 20 s |
| Rows leave the pool in batches | 606bf85e | its lock was 4 to 6% of the workers' samples |

With the first three, `DeskBenchmark --classes minute` used 3.8 cores after 18 earlier runs, or 7.6 core-seconds a run. Its p50 was
0.55 s. Before, it used 12.6 cores with a p50 of 2.0 s, on a quiet machine. The changes were not measured one by one.
From cold, 30 runs still took 700 core-seconds, before and after the last three, of which scans were 60 to 85.

## A wrong guess

I expected a slice to cost 5 ns a cell against 30 to 48 for a scan. A bucket is every sixteenth key at random, so a slice loads 52
bytes for each cell that it keeps. Alone, that took 11 to 15 ns, against 1.5 for consecutive keys. With 32 threads at it, it took about 40,
which is no better than a scan. Slices therefore save memory and not time, and only half of a worker's slots may cut at once.

Buckets that are ranges of keys would cut eight times faster. They were not built: all workers would have to agree on bounds, and
keys that expire, such as options, would fill few of the ranges. Huge pages for `malloc` changed neither the gather nor the 1 ns that
each byte of a new block costs in page faults.

## Left

- A bucket keeps 26 sessions of every intermediate node, or 160 to 320 MB, although no revision is older than five. Rings that follow the blocks' oldest
  revision would need a third of that.
- Blocks hold float64. Decimal prices and volumes as 32-bit codes would make this data's blocks 36% smaller.
