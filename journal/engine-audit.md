# Auditing the engine's fast paths

## Problem

The property tests passed, but their cases have about 80 bars, small values and one flow for each live aggregator. Most of the tuned code starts at a size threshold, or needs a particular encoding, that those cases never reach.

## Methods

| method | amount | found |
|---|---|---|
| reading stage 1, stage 2, the kernels, the segment format and the compiler against the language reference | | defects 1 and 2 |
| random flows that join and leave one live aggregator, compared with batch tasks and, for sampled windows, the oracle. Data was dense, wide, before 1970, known early, in feed batches, or of extreme magnitude | 940 seeds, 200,000 windows | defect 3 in 1 seed. Defect 1 in 4 of 117 seeds of a run before its fix |
| the same, on a copy of the source with 17 thresholds reduced (4 rows a page, summaries from 3 rows, 150 rows a block, a horizon of 1) | 3,141 seeds, 358,000 windows | defect 3 in 2 seeds |
| real macroeconomic vintages and daily prices through the command line, compared with pandas | 11 outputs | nothing |

The two random campaigns used a scratch harness that is not in the repository. `DataShapeTest` keeps most of their shapes.

## Defects

| | effect | trigger | test |
|---|---|---|---|
| 1 | batch runs read rounded values, such as 110107823104 for 110107822986 | a column stored as 16-bit codes whose differences have a common divisor above 2^22. The vectorized decoder centered every code at 2^31 | `SegmentTest` |
| 2 | a live sum kept the old value of a revised or cancelled record | another stream widens the shared view, and the next batch revises a bar of 256 records or more. The reloaded rows were still buffered | `LiveFolderTest` |
| 3 | live and replay runs failed with an index error | two aggregates with equal `max_age` share a scan, and the second needs more earlier records than the first | `DataShapeTest` |

The segment tests had checked the round trip through the export decoder, while scans use another one. Defects 2 and 3 each need two users of shared state, and the stage 1 tests had either one aggregate or sparse data. No random campaign found defect 2.

## Left as it is

Intermediate results are float64. A mean whose sum overflows is null, and so is a deviation of values that are more than about 1e154 apart. Spreads below about 1e-154 lose precision and then give 0.
