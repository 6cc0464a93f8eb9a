# Pooled forecasts and dense revisions

This continues [vector-kernels](vector-kernels.md) and [panel-sums](panel-sums.md). No result bit changed.

## Problem

The whole desk needed 44 vCPUs and had 32. A `large` run took 135 core-seconds against a goal of 30, and a `risk` run
12.5 against a goal of 3.

The machine was a shared 32-vCPU EPYC (Zen 4) at a load average of 40 to 130. Two JVMs side by side differed by up to 1.6x
on equal code. So both versions ran in one JVM, each in its own class loader, and took turns every 2 to 20 windows of
`FlowKernelBenchmark`'s bars. Equal code then differed by under 10%. Figures are CPU microseconds a bar, and compare only within a row.

## Result

| case | 59c6d106 | now |
|---|---|---|
| `large` on a cluster, 4,000 instruments and 60 sessions, core-seconds (with other changes of the same day) | 60, 50 | 16, 17 |
| `risk` on a cluster, 8,000 instruments, likewise | 16.4, 12.3 | 11.9, 11.9 |
| `pooled`, 6,600 keys | 1,217, 1,158, 1,184 | 849, 769, 777 |
| rows that `pooled` keeps for each bar of its lookback | 8.4 | 4 |
| `tail_risk`, 8,000 keys | 8,296, 7,387, 7,850 | 7,794, 6,485, 6,782 |
| the same with `ts_std(ret - industry, n)` | 6,327 | 5,229 |
| `ts_quantile(ret - market, 189, 0.02)`; `ts_median(ret - industry, 126)` | 8,303; 16,030 | 4,268; 8,839 |
| `positions` and `performance`, 2,000 keys | 396; 381 | 389; 369 |

On the cluster, the gain of `risk` is within the noise. The goal for `risk`, and that of 100 µs for an interactive step, **were missed.**

## The large class

I expected the ranks to be the cause, as the profile said. But one thread needed only 0.7 ms a step, or 18 s for a run. The other
five sixths were warm-ups of 1,970 bars. A task loaded its range in parts of a few sessions and started an evaluator for each part,
and an idle cluster made tasks half as long as their warm-up.

| change | commit | case | without | with |
|---|---|---|---|---|
| The evaluator goes on to the next part, and long runs get fewer tasks | 509a1754 | not measured alone | | |
| A panel subtracts a revised member; `ffill` keeps its newest observations; ties are skipped in vectors | ffe7f36c | `pooled` | 1,060 | 787 |
| Unrevised ranks are compressed and expanded in vectors; small slot sets have no bits | 04261783 | `pooled` | 863 | 757 |
| Old ranks as 16-bit codes, and the target only in the panel's copy | d73a8b3d | `pooled`, with half the memory | 731 | 738 |

A task now holds its memory while it waits for blocks, whose scans may wait for that memory. So it gives up its evaluator if it has
waited for a second while the pool is blocked.

The panel's buckets of 64 keys are gone. A revision read 40 cache lines of its bucket, and now reads one value of each argument.
That needs the old value, so the panel copies each argument that has sparse revisions. An argument with dense revisions sums its bar again,
as it did in effect before.

Not built:

- **Sharing the features.** The policy did so at first. A feature is 1.3 GB for a run, and its purchases took 4.4 of 75 core-seconds, besides their transfers.
- **Ranking through a bitmap of 2^18 keys.** By my count it needs three scalar passes and a sort of the collisions: 6 ns a member against 8, and no gain with many ties.
- **Packing the members.** 92% of the keys have a bar in a minute.

**Roofline.** A step sorts 4 × 6,000 values in five scalar passes (about 110 µs), sums 21 products (30), takes 3 logarithms and 3 quotients
(45), and moves about 20 rows (80). With 200 revised cells that is 0.3 ms, or 7 core-seconds for 23,400 steps. The evaluator needs about 0.5 ms on an idle
core. Four tasks repeat a quarter of it as warm-up.

## The risk class

Each step revises the market's or a sector's mean in about 45 of the last 62 bars. `ts_beta` and `ts_corr` then merge 8 blocks of 8 bars and 12 pairs of blocks
again for every key. One vector of keys took these nanoseconds in the second-level cache:

| kernel | 8 bars | 2 blocks |
|---|---|---|
| one loop over all parts, as it was | 77 | 39 |
| an inner loop over each run of bars (kept) | 52 | |
| masked additions, which change the result for values near 1e308 | 43 | |
| the same with known pivots | 38 | |
| only the loads and stores | 27 | |
| the kept kernel on rows aligned to 64 bytes, which Java cannot arrange | 41 against 50 | 32 against 38 |
| blocks of bars merged in a second set of registers | 85 to 128 | 81 to 120 |

The last one was slower even on plain parts, probably because the JIT spilled its vectors.

| change | `ts_beta` on the market | `ts_corr` with the sector |
|---|---|---|
| before | 2,537 | 3,612 |
| the inner loop, one vector for a global argument, and each bar's groups kept for its revisions | 2,220 | 2,960 |
| also tiles of 1,024 keys, without storing the blocks that each step revises (ffe7f36c) | 2,049 | 2,759 |

I had expected a factor of 2 from the tiles, because they halve the bytes that a step moves. Tiles that first copied their bars gained nothing (2,849 against 2,415), and at
2,000 keys tiles lose (432 against 361), so only rows of about 3,000 keys or more use them.

**Roofline.** With these bytes, the two nodes need 2 × 1,000 vectors × (8 × 52 + 13 × 39) ns = 1.8 ms a step on a core that shares its units. They and the sector means also move about 30 MB,
or 3 ms at the 10 GB/s that one thread got. The rest of the flow takes 1 ms. So a mean run of 756 steps needs 2.5 to 3.5 core-seconds of evaluation, and encoding, three
copies and reading back took 3.5 to 4 more. A total of 3 is below this limit.

Not built:

- **Buckets of 500 keys** would keep the state in the cache. 16 such flows add up to about 3.1 ms against 7.5. But the sector means would have to be a column that is stored by group, and each output would
  be written and read once more. My estimate was 8 core-seconds a run in place of 11.
- **A new version of the moments,** with fused multiply-adds and blocks of 64 bars, needs 650 vector operations in place of 2,240. It moves the same bars, so the class would gain about a quarter. That does not justify new flow ids.
- **Sector means without rows,** expanded from a table for each tile: an estimated 7% of a run.

The cost model was said to underestimate this class 4x. On one thread I could not reproduce that: eight generated runs took 0.5 to 1.3 times their estimates. On a cluster, 24 such tasks at once each take about 1.5 times as long.

## Other changes

| change | commit | case | without | with |
|---|---|---|---|---|
| A key that crosses the threshold of `cs_top` moves it by one key | 1903a170 | `ts_sum(cs_top(x, 500), 64)`, 3,000 keys | 94 | 71 |
| `ts_rank` compares with masks | 1903a170 | 50 bars | 230 | 183 |
| A short median's shifts stay in registers | 1903a170 | 30 bars | 181 | 162 |
| A long quantile counts the values outside its bands in vectors | 636617c7 | `ts_median(ret - industry, 126)`, 8,000 keys | 17,871 | 7,202 |
| The smallest blocks are cached only at the ends of a lookback | 50ce5f3e | `tail_risk`, with half the memory for blocks | 7,359 | 7,443 |

`Arrays.fill` of doubles took 0.4 to 0.5 ns a value in place of 0.08 once it had been compiled on short arrays, so `Rows.fillValues` replaces it.
The profiler misled me twice: it charges inlined loops to a neighbouring Vector API frame, unless `Rows::*` is excluded from inlining.

An interactive step has no dominant cost left. In tasks of 126 windows, merges of reductions are 21%, reading blocks 15%, cross-sections 12% and a source's key tables 9%.

## Checking

A scratch driver compared the hashes of 2,462 random flows over revised bars with those of 59c6d106, and they were equal. About half were nested
flows, and the others used the changed operators with long lookbacks. Another 23 differed, and all of them use `ts_skew` or `ts_kurtosis`, which have a new version.
