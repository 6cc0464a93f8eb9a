# Comparing random flows with an oracle

## Problem

The engine merges aligned blocks and the reference evaluator sums in two passes, so their last bits differ. A random flow feeds those bits into `cs_rank`, `==`, `floor` or a singularity test, where one bit changes the answer completely. A tolerance cannot absorb that.

## Options

| option | verdict |
|---|---|
| give the oracle the engine's order of operations | not built: it would share the engine's mistakes, and change with every tuning |
| generate no discontinuous operator above an inexact one | not built: it leaves out ranks of rolling statistics, the most common real shape |
| **quantize between operators, in the flow itself** | chosen |

Each generated definition is `floor(clip(x, -32, 32) * 8 + 0.3183098861) / 8`. Arguments are then small multiples of 1/8 in both evaluators, ties are frequent, and the offset keeps simple fractions away from a step. Outputs are compared before quantization.

Quantized sums are exact in any order, which would hide the very errors that the hash tests look for. Those tests use the same generator without quantization, on 53-bit values with 1e12 outliers, and compare the engine only with itself.

## What it found, and what it missed

The first run failed all four properties: a newly allocated row held 0 and not null in its spare slot, which `at_key` of an absent key and a newly listed instrument then read. The conformance cases missed it in batch and caught it in replay. After the fix, 600 seeds of each property passed.

Those 600 seeds missed a real wrong result, found later during tuning. It needed three things at once: a window of several bars, `first_release` with a lookback, and a long rolling reduction. The generator drew each rarely. It now wraps `first_release` in a lookback two times in three and has 9-bar windows. Covering every operator is not covering their combinations with the schedule.

Generated cases have about 80 bars. `KernelRangeTest` adds what they lack: lookbacks up to 1,100, cross-sections of 700 keys with gaps of one ulp, and the whole exponent range.

On real prices (66 stocks, 2015 to 2017), all 124 factors agree with pandas within 1e-9 + 1e-7 × |expected|, nulls included.
