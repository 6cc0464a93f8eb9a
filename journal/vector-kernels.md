# Kernels and revisions on a real desk

This continues [slow-operators](slow-operators.md). No result bit changed, except in [panel-sums](panel-sums.md).

## Problem

With shared columns, a run is mostly its own operators. Profiles of the desk's flows showed three costs:

- Reductions made a pass over memory for each part and component, and copied each row twice to replace its nulls. That was 31% of an interactive run and 48% of the risk and position flows.
- Revisions paid a kernel call for each bar. A split changes one cell in hundreds of bars, and a time-series node recomputed up to twice its reach, past the end of the session.
- The member lists of cross-sections were rebuilt whenever a few dozen nulls differed between two bars: 31% of the risk flow.

Figures are CPU microseconds a bar from `FlowKernelBenchmark`, as the median of 9 intervals, on a shared 32-vCPU EPYC (Zen 4) at a load average of 30 to 70. Equal code varied by up to 1.6x. Lists are alternating runs in separate JVMs. A single figure is one run.

## Result

The two versions ran side by side. The "rest" flows take liquidity, volatility and the universe as inputs, as a fragment does.

| flow | keys | 0.3.0 | now |
|---|---|---|---|
| rest of `gap` | 2,000 | 217, 235, 230 | 161, 163, 201 |
| rest of `attention` | 2,000 | 281, 376, 373 | 147, 171, 155 |
| rest of `anchoring` | 2,000 | 370, 432, 354 | 204, 250, 218 |
| rest of `impact` | 2,000 | 288, 353, 382 | 256, 255, 239 |
| rest of `persistence` | 2,000 | 249, 237, 314 | 215, 270, 245 |
| rest of the sweep's flow | 2,000 | 386, 328, 299 | 236, 161, 237 |
| `positions`, whole | 8,000 | 3,122, 2,713, 2,563 | 2,838, 2,036, 1,758 |
| `tail_risk` | 8,000 | 21,914, 18,953, 18,072 | 12,144, 10,739, 8,350 |
| `pooled` | 4,000 | 5,190, 4,597, 3,207 | 1,144, 1,018, 1,016 |
| `seasonal` over 6 sessions | 4,000 | 2,747, 3,347, 2,893 | 490, 543, 308 |

The last two rows include the gains of computing only the demanded bars. The goals of 100 for an interactive flow and 3,000 for `tail_risk` **were missed.**

## Each change

| change | case | without | with |
|---|---|---|---|
| Merge all parts in vector registers; vector `if`, `coalesce` and `log` | `tail_risk`; `positions` | 15,520; 1,959 | 11,665; 1,178 |
| `log` alone, ns a value | 2,000 values | 3.2 | 1.5 |
| Revised cells of all bars in one call | 250-bar lookbacks over adjusted prices, 2,000 keys | 397, 269, 255 | 251, 189, 226 |
| Recompute only the revised groups | `ts_std(cs_residual(..., by = sector), 60)`, 4,000 keys | 2,875, 2,708, 1,974 | 1,458, 1,034, 1,644 |
| Keep the threshold of `cs_top` | `ts_mean(cs_top(liquidity, 1500), 30)`, 8,000 keys | 3,928, 3,775, 3,005 | 1,256, 2,141, 1,327 |
| Revise `ffill` up to the next observation | `pooled`, 2,000 keys | 713, 770, 787 | 456, 605, 471 |
| Revise a running extreme until it is unchanged | `seasonal`, 6,000 keys; no gain at 2,000 | 941, 680, 699 | 613, 622, 633 |
| Prefetch tiles when a merge reads over 24 rows | `tail_risk` | 12,089, 11,108, 11,651 | 9,384, 10,693, 8,631 |
| Sort all short samples with a network | `ts_median(x - cs_mean(x), 60)`; by time of day over 10 sessions; 4,000 keys | 6,006; 593 | 1,630; 391 |
| Narrower bands for extreme quantiles | `ts_quantile(x, 189, 0.02)`; not established | 399 | 353 |

Not measured by themselves: members from a bit mask and vector compression, the exact reach of a change (both in 23b74176), and `pow` with a small integer exponent as multiplications.

## Fusing element-wise chains

`FusionBenchmark` evaluates five operators in four ways. Nanoseconds a value, in two runs:

| way | 2,000 keys | 8,000 keys from memory | a new expression's first 1,260 bars of 2,000 keys |
|---|---|---|---|
| a loop for each operator (kept) | 1.75, 1.52 | 3.80, 3.28 | the same as warm |
| the same in tiles of 512 | 1.88, 2.18 | 6.70, 4.95 | the same as warm |
| generated bytecode | 0.52, 0.48 | 1.77, 1.37 | 11.0, 7.4 |
| one Vector API loop | 0.49, 0.47 | 1.90, 1.47 | 189, 65 (with the API's own start) |

Fused code is 3x faster once compiled. But each analyst's expression is a new class, and a five-year run ends before the JIT has repaid its start. Element-wise nodes are 5 to 9% of an interactive run, so even a free compiler would save at most 6%. I had expected more from it.

## The price of the Vector API

- Until C2 has compiled a kernel, it allocates every vector. A new JVM's first window of `positions` took 2.1 to 2.7 s instead of 0.4. Blocking compilation gave 1.1 to 1.9 s. `KernelWarmUp` gives 0.31 to 0.35 s, for 2 CPU-seconds at a worker's start. My first warm-up was discarded by the JIT, because the kernels took an interface that had only one implementation then. They now take plain arrays and indexes.
- With C1 only, as in workers that far outnumber the cores, a flow of 2,000 keys is 15x slower than before. Without AVX2 it is 7x slower. With AVX2 in place of AVX-512 it was 1.1 to 1.6x slower than with it.
- `ts_forecast` with two regressors and the default `min_count` is about 1.3x slower than in 0.3.0, which had unmasked loops for that case.

## What failed

- **Merging many variables in a small array** (933d935c), instead of pair by pair in registers: 3,273 and 3,431 against 3,188 and 2,578. Its unaligned stores are probably not forwarded to the next load.
- **Tiles without prefetching** for the pairs of `ts_forecast`: no established gain.
- **Computing all keys from 1/16 or 1/32 changed ones,** instead of 1/8: no difference in eight flows.

## Roofline and what is left

`tail_risk` is half `ts_corr` and `ts_beta`. A revised market mean changes every key, and the released order of sums then needs 8 blocks of 8 bars, 8 larger blocks and a final merge for each. At 8,000 keys, a block of bars took 78 µs in the cache and 103 from memory, and two blocks 29 and 75. That is 1.0 ms for each of the two nodes in the cache, and 1.9 from memory. So 3 ms for the whole flow needs other bytes, or revisions that do not reach all keys.

Still slow, in ns a key: a quantile over more than 64 bars under dense revisions (970), `ts_forecast` with four regressors (500), the median of a trending series over 250 bars (250), and `ts_rank` over 250 bars (160).

## Checking

A scratch driver compared the hashes of random nested flows, live and in batch, with those of the commit before each change: about 6,000 cases. 28 further flows had the hashes of 0.3.0. Of four defects planted in the new ways to revise, `EvaluatorFuzzTest` found three. The fourth reads a row that has just left the retention, and is still intact.
