# Late rows and cached bars

## Problem

A block's id named every segment that has its bars and became known within 512 steps. Each batch of a feed with late rows reaches far back, so a run after each seal scanned all its bars again.

## Options

A late row changes no first release and no earlier revision. It only adds a revision, which a flow reads only if the bar is still within its lookback.

| Option | Outcome |
|---|---|
| **Omit the segments that became known after the rounded lookback** | Chosen. It changes one line of the planner, and a block is still a function of its id |
| An id of only the dataset and a time, as a column has | Not built. It would also survive compactions, but a verification would then trust that sealed input never changes, which it now checks |
| A delta of the keys that late rows touch | Not built. The busiest keys have a late row in nearly every block, so the delta would scan most rows |
| A delta of the cells that they touch | Not built. It needs a chain of deltas for each block, and a scan of single cells |

## Measurements

A flow without a lookback ran over 19 minutes of bars of 10 s after each seal, beside a feed of 30,000 events a second with 2% late rows. The first run computed 16 blocks.
The next three computed 21, 16 and 16 with release 0.5.0, in an earlier trial, and now 1 each: the newest. `LateRowBlocksTest` checks the ids, and that a late row within the lookback still revises its windows.

## What is left

Blocks within the rounded lookback of the frontier are still computed again whole: up to 512 minute bars for a lookback of one session. Only deltas of cells would avoid that.
