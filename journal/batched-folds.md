# Folding batches of keys

## Problem

At c918ec4, stage 1 was 44% of the CPU time of an `intraday` run and 58% of a `daily` run, and both runs
were at the edge of 3x Polars. Its profile was flat ([segment-scan](segment-scan.md)). A scan folded one
key at a time, and a median key has about 60 rows in a scan, so calls, loop set-up and mispredicted loop
ends were paid for every few rows.

In the desk's flows, reading bars cost 118 µs a window. The blocks of five aggregates over five years took
284 MB, although two of them were `latest` values that rarely change.

## Method

The machine had a load average of 40 to 90, and equal code varied by 1.5x between processes. So each
variant got its own class loader in one JVM, and the variants took turns every fifth of a pass. Equal
variants then agree within about 3%. Figures are thread CPU-seconds, and compare only within a row. A
checksum over every cell and revision equalled that of c918ec4 for the committed variants. The harness was
a scratch program over the segments of the imported benchmark files; `BarBlockBenchmark` runs generated
data of the same shapes.

## What was kept

| Change | Commit | Case | Before | After |
|---|---|---|---|---|
| Tables of about 2,048 rows of many keys; scalar prefix sums; bar boundaries by lockstep search; bucket tables for bars and steps; blocks written in place | | `intraday`, 100M rows | 1.76 | 1.33 |
| | | `daily`, 100M rows | 1.51 | 1.34 |
| Prefix sums in 8 lanes; extremes as a vector reduction of ordered bits; 16-bit codes converted as `short` | 8849bd9 | `intraday` | 1.33 | 1.16 |
| | | `daily` | 1.34 | 0.98 |
| Both together | 8849bd9 | sparse minute bars, 10M rows | 1.23 | 0.78 |
| | | late rows in a segment of their own, 10M rows | 0.53 | 0.42 |
| `where` as a division instead of a branch; `count` without one | f3a0bcd | `intraday` with a filter that half the rows pass | 2.02 | 1.26 |
| `latest` emits runs of equal bars; dense rows | f3a0bcd | the desk's daily aggregates | 1.56 | 1.21 |

The parts of a row were not measured one by one.

**Exact sums without branches.** Each value is split into parts on two fixed binary grids, on which
additions do not round. A cell's sum is then a difference of prefixes, and a revision is one more term. One
vectorized accumulator proves afterwards that the batch fitted the grids. If it did not, the older loop for
each cell runs; live runs use that loop too, which makes them an independent check. A prefix has a serial
dependency, which the JIT does not vectorize, but `p[i + 8] = p[i] + x[i]` it does.

**Blocks.** Separate processes, the best of several passes over the desk's daily aggregates:

| Format | Size | Reading five aggregates, µs a bar |
|---|---|---|
| c918ec4 | 284 MB | 118 |
| `latest` stores changes; array access instead of `MemorySegment`; hashed key tables (8849bd9) | 172 MB | 49 to 78 |
| rows that are 7/8 full have no bitmap (f3a0bcd) | 172 MB | 40 |

`latest` over sparse minute bars went from 269 to 54 MB.

The builder of f3a0bcd kept a position and a value, 16 bytes, for each cell until the scan ended. Eight
concurrent scans of ten dense aggregates would take 1.3 GB, more than the default heap; I found that by
reading. Positions are now bits of a bitmap. That halves the memory, and costs 9% on sparse minute bars (0.76
to 0.83) and up to 4% on `intraday`.

## What gained nothing

| Attempt | Before | After |
|---|---|---|
| Extremes by a scalar conditional move (`daily`) | 0.99 | 1.00 |
| 16 lanes; strips of 1,100 rows; batches of 8,192 rows (`intraday`) | 1.26 | 1.26; 1.24; 1.25 |
| One step lookup for each entry of the revision index instead of two (`daily`) | 0.74 | 0.76 |
| Prefetching the revision index (`daily`; `intraday`; sparse) | 0.81; 1.08; 0.66 | 0.81; 1.04; 0.69 |
| Decode windows of 512 or 8,192 rows (`daily`) | 0.81 | 0.84; 0.81 |
| In a merge, reading record ids and ordinals only for equal event times | 0.42 | 0.41 |

Wrong guess: I estimated 0.58 s for the first version from latencies and mispredictions, and got twice
that. On these vCPUs any scalar pass costs about 1 ns a row, with or without branches, probably because two
of them share a core. Only the changes that removed a scalar pass helped.

Not built:

- The Vector API. It is an incubator module, which every launcher and embedding program would have to add.
- Merging overlapping runs by cutting them into pieces. I estimate half the cost at 1% late rows, but
  several times the cost when two imports interleave row by row.
- Front coding of a block's keys. It would shrink a one-bar block from 144 to about 88 KB, but block
  transfers are only a few percent of a `daily` run.

## Result

| Case | c918ec4 | 12c0cd0 |
|---|---|---|
| `intraday` | 1.67 | 1.15 |
| `daily` | 1.38 | 0.86 |
| `intraday` with a filter | 2.60 | 1.08 |
| 20% revisions, 10M rows | 0.59 | 0.47 |
| sparse minute bars | 1.12 | 0.77 |
| `latest` over those | 1.23 | 0.76 |
| the desk's daily aggregates | 1.74 | 0.89 |

With the other changes up to f435088, the main job ran at 3.43, 2.98 and 3.51 times the speed of Polars for
`intraday`, and 3.65, 3.13 and 3.49 for `daily`. My goal of 4 was missed. `RandomTicksTest` ran 60,000 seeds
against the reference evaluator and replay, 40,000 of them on the final code, and found no difference.

## Roofline and what is left

The floor of 0.4 s in [segment-scan](segment-scan.md) stands. The best passes took 0.97 s for `intraday`
and 0.57 s for `daily`. Of `intraday`, sums are 23%, decoding 15%, bar boundaries 15%, the revision index and
its ordering 17%, and emitting and building blocks 15%. Keys whose runs overlap, as in a compacted
recording, cost 32 to 42 ns a row instead of 10. `previous` and `asof` still fold one key at a time, and
gained only 11%.

## The rest of the run

Workers' heaps had 1 MB regions, so most blocks and result parts were humongous objects, and they started
concurrent cycles. One cluster for each row, 16 rounds of `daily`:

| Workers' options | Pauses | Their total | No cached bars | Shared bars |
|---|---|---|---|---|
| 1 MB regions | 117 | 1.84 s | 370 ms | 134 ms |
| 16 MB regions | 57 | 1.09 s | 293 ms | 112 ms |
| the same, and less inlining | 46 | 0.76 s | 271 ms | 107 ms |
| 16 MB regions, AVX2 instead of AVX-512 | 56 | 1.22 s | 324 ms | 119 ms |
