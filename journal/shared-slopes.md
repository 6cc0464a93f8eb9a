# One fit for all slopes of a regression

## Problem

A factor model publishes every slope of one cross-sectional regression. Each `cs_slope` is a node of its own, and each
gathered the members and fitted the regression again, so 64 slopes cost 50 to 60 times as much as one.

## Options

- **A node whose value is a vector,** with a reader for each slope. It would change the plan, the fragments and the column
  formats, and needs care to keep the flows' ids. Not built.
- **Keeping the whole `Regression`,** which `cs_residual` could share too. With 64 regressors it holds about 4,500 small
  arrays, for each group and revised bar of a step. Not built: the residual costs one more fit.
- **Keeping only the slopes, within a step** (chosen). Nodes with equal arguments and options find one `SharedSlopes`. An
  argument's rows are final before its first reader runs, so the entries hold until the next bar.

## Result

`FlowKernelBenchmark 400` with 64 lagged returns as regressors, old and new side by side on a busy machine, twice. The
figures are the median CPU microseconds of a bar, and the hashes were equal.

| outputs | before | after |
|---|---|---|
| 1 slope | 695, 819 | 901, 902 |
| 64 slopes | 44,225, 47,029 | 727, 1,034 |

The least times of one slope were 636 and 737 before, and 699 and 680 after, so that difference is not established.

## What is left

`ts_coefficient` and `panel_coefficient` still fit once for each coefficient, and `PlanEstimates` still charges each slope a fit.

## A wrong lead

`MomentMerger.mergePair` is 35% of a risk run, and I planned to remove a third of its instructions. By an estimate from its
sample count it takes about 155 ns for a key and step, where its arithmetic needs about 45. Each step streams 64 revised
rows of both arguments through the caches, so I expect fewer instructions to gain little, and did not try. The loop
order has to change first, so that a few keys pass through many steps.
