# When a variable counts as constant

## Problem

A regressor that is constant but for rounding [got a slope of 1e16](bugs/bug-regression-without-fixed-effects-fits-rounding-noise.md). A kernel sees only a variable's mean and deviation, and must tell noise from real variation by those.

| variable | mean | deviation | ratio | is noise |
|---|---|---|---|---|
| `pe * earnings / earnings` | 20 | 1e-15 | 1e-16 | yes |
| the return of cash for a day | 1e-4 | 1e-16 | 1e-12 | yes |
| the same in basis points | 1 | 1e-12 | 1e-12 | yes |
| the return of cash for a minute | 1e-7 | 1e-16 | 1e-9 | yes |
| `bar_index()` over 5 bars of 10 ms | 1.7e11 | 1.4 | 1e-11 | no |
| a return divided by a traded value in yen | 1e-15 | 1e-15 | 1 | no |
| the return of a constant average price | 0 | 1e-16 | | yes |

The figures are orders of magnitude, by calculation.

## Options

Only the last was built.

| rule for the deviation | verdict |
|---|---|
| below 1e-14 of the mean, as `fixed_effects` first had it | Misses every return of cash |
| below a greater fraction of the mean | One that covers the cash also makes a trend over short bars null |
| below an absolute bound | Makes a small measure of illiquidity null |
| a bound on the error that the compiler derives from the expression | Could also find the last row, but not noise in an imported column or an input flow. It needs a rule for every operator |
| below 1e-14 of the mean, or below both 1e-10 and 1e-6 of the mean | Chosen. It is right in all rows but the last |

The last row has the moments of the one before it, so no rule over moments separates them.

## Design

A regression tests each Cholesky pivot, which is the variance that the earlier regressors leave. With a ridge or without an intercept, a constant is a valid regressor, so those calls keep their ids. `ts_std` and `ts_cov` divide by no deviation, and are unchanged.

The compiler selects the rule by adding an option to the call, instead of defining twelve operators a second time. Options are hashed, so a new submission has a new id, and a stored flow keeps its bytes.

## Cost

`FlowKernelBenchmark` timed a flow of only five `ts_corr` over 3,000 keys, on a saturated machine. Each figure is the median µs for a bar in one run, and the builds ran alternately. The result hashes were equal.

| build | runs |
|---|---|
| without the floor | 242, 235, 252, 271, 305 |
| a second pass over the moments, which was chosen | 307, 272, 319, 331, 385 |
| the test inside the statistic's loop | 302, 292, 292, 307, 302 |

The last build failed `KernelAllocationTest`, and a worker could not load its scalar translation. In an earlier series, a second pass that skips the vectors without a small variance took 236 to 331 µs, against 204 to 249 without the floor. A flow of five `ts_forecast` took 617, 822 and 692 µs, against 578, 790 and 677.
