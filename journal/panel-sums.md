# Version 2 of `panel_forecast`

**Problem.** The released operator adds a bar's members in key order, so one revised member changes every later partial sum. With 2% revisions over five sessions of minute bars, each window summed hundreds of whole bars again. That was 46% of the pooled flow, and made the operator 15 times slower than without revisions.

| option | outcome |
|---|---|
| Keep the bytes, and redo only the sums of the revised variable | Not built. It still reads every row of each revised bar: an estimated 2 ms a bar at 8,000 keys. |
| Floating-point sums over buckets by the key's hash | Not built. A bucket's keys are scattered, so a revision costs some 600 cache misses. |
| The same over ranges of slots | Not allowed: a result would depend on which other keys the engine holds. |
| Ranges that start at members with a chosen hash | Not built. The ranges move with the nulls, and a bar's ranges must be merged again: an estimated 0.9 ms. |
| Round each product to fixed point, and sum the integers | Chosen. Integer sums have no order, so buckets may follow the slots, and a revision replaces one bucket's sums in the totals. |

The last option changes the last bits, so the operator has a new [version](language-versions.md). Stored flows keep the old sums.

A product is rounded to 2^-50 of the bound of that bar's deviations. The bound is a power of 2 and the pivot is the first member, so both depend only on the data. A revision that changes either sums the bar again. `BarMomentsTest` checks equal bits in reversed slot order, and agreement with floating-point sums to 1e-12.

| case | old sums | new sums |
|---|---|---|
| the pooled flow at 2,000 keys, µs a bar, with only this change switched | 1,044, 724, 1,106 | 480, 513, 475 |
| `OperatorBenchmark`, 250 bars, ns a value with 0%, 2% and 20% revisions, against 0.3.0 | 18, 527, 570 | 16, 50, 162 |

**A wrong guess.** The search for the first member was 11% of the flow, and I blamed cache misses. Remembering its slot saved only a quarter of that. The cause was the first bars of each session, which have no member, so that each revision searched all keys. The search now runs only if the totals have a member.
