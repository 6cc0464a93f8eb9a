# Scans of short cells, and narrow vectors

## Problem

Stage 1 was tuned on ticks, whose cells have tens of rows. A minute flow over minute bars has one row a cell, and its scans cost
80 ns a row, eight times as much. They were a quarter of the desk's minute runs. On a processor without AVX2, tick scans had
become over ten times slower when they began to use the Vector API.

## Method

As in [batched-folds](batched-folds.md): a class loader for each variant in one JVM, taking turns over mapped segments, with equal
checksums of all blocks. Figures are thread CPU-nanoseconds a row, as the median of six passes at a load average of 50. The data
are the first partitions of `TickShape`'s shapes, and 8 million minute bars of 6,600 keys with 2% revisions.

## What was kept (dce1cd66)

| Case | Before | After |
|---|---|---|
| minute bars, three `last` | 81 | 44 |
| minute bars, `last`, `sum` and `max` | 88 | 52 |
| `SPARSE` | 72 | 50 |
| `INTRADAY`; with a filter | 10.1; 12.2 | 9.5; 11.1 |
| `DAILY`; with a filter | 5.6; 6.9 | 5.4; 6.6 |
| `INTRADAY` and `DAILY` with `-XX:UseAVX=0`, in separate JVMs, best pass | 129 and 106 | 21 and 20 |

The parts were not timed alone. These are their costs in the profiles of the first case:

| Part | Before | After |
|---|---|---|
| Transposing: a bitmap and a queue of all cells, and then a scatter over the whole block; now tiles of 64 keys and bulk copies | 34 | 19 |
| Dividing a run into bars: all work for one row and then the next; now one short loop for each step | 24 | 11 |
| `last`, which now reads the edge row before it loops | 8 | 3 |

Sums of cells with under four rows use one lane of prefixes, because adding up eight lanes for each cell cost more than the rows.
Processors with vectors under 256 bits use that loop too, and scalar loops for extremes and decoding. They include 64-bit Arm with
NEON, which was not measured.

## What gained nothing on ticks

| Attempt | `INTRADAY` | `DAILY` |
|---|---|---|
| control | 11.5 | 6.1 |
| Touching each value column 4,096 rows ahead | 11.8 | 6.7 |
| A multiplication and two fused corrections instead of the division by the scale | 11.3 | 6.1 |
| Batches of 1,024 rows | 11.8 | 6.4 |
| Sums that assume no null, and so keep no counts; not kept for so little | 11.0 | 6.0 |

Decoding takes 0.5 ns a value, which equals the latency of 4 KiB bursts from memory, so I expected the first attempt to halve it.
Java has no prefetch instruction, and a load that is only touched still waits.

## Roofline

A minute bar's three cells move about 110 bytes: 15 from the segment, and 24 each into the table, the tile, the block's row and
the block. At 10 GB/s that is 11 ns, and the scan takes four times as long. No method has more than 14% of it.
