# The heap of stage 1

## Problem

A worker allows 112 MB for each scan thread, but three things grew with the flow:

- Each term of each aggregate had a buffer as long as the busiest key's rows. 1,000 aggregates like
  `sum(size + 1)` over a key with 150,000 rows need 2.4 GB.
- A scan built 128 bars of all aggregates: 8 MB each at 8,000 keys.
- All aggregates of a scan were loaded over the longest lookback of any of them.

## Options

| Option | Outcome |
|---|---|
| Scan a range once for every few aggregates | Not built. The task still holds all blocks of the range, and live scans stay unbounded |
| Evaluate every expression in chunks | Not built. It adds two copies to the common case |
| Chunks only when an expression's buffers exceed 16 MB | Chosen: `RecordValues` |
| Above 32 MB in all, fold one aggregate at a time with temporary buffers, from a budget for the process | Chosen: `BufferBudget` |
| Halve a range until its blocks take about 64 MB | Chosen: `BarBlockPlanner`. Wide flows share fewer blocks with narrow ones |
| Always load each aggregate over its own lookback | Not built. The range between two lookbacks would be scanned twice, by neighboring tasks. It applies only when it saves 64 MB |

The chosen ones are in 473b0af. With each threshold lowered to a few rows, the differential tests passed
300 seeds each. `BarBlockBenchmark`, old and new side by side at a load average of 35, in seconds for the last
five of six repeats:

| Case | 9491b04 | After |
|---|---|---|
| `INTRADAY VWAP` | 1.47-2.80 | 1.45-2.77 |
| `INTRADAY LATEST` | 2.52-2.92 | 2.27-3.14 |
| `END_OF_DAY RANGE` | 1.86-3.85 | 1.73-2.53 |
| `END_OF_DAY LATEST` | 1.12-1.33 | 0.89-1.08 |

## A wrong guess

I expected those changes to suffice. On one worker with the default heap and 8,000 keys, 1,000 aggregates
ran, but 2,400 passed admission with 335 MiB and exhausted the heap. A range cannot shrink below one bar,
a task holds two ranges, and each block repeats its key table, which is as large as a bar. So the plan's
estimate counts three rows of blocks for each aggregate. With it, 250 and 1,000 aggregates ran, and 2,400
were refused at submission.

## What is left

- The planner estimates a range's keys by the largest segment's, and assumes that one row in 16 is a revision.
- The estimate omits the blocks of the lookback, which are about as large as the aggregates' own rows.
- The budget omits the readers' buffers: up to 120 bytes a row for a key whose rows are all late, in overlapping segments.
