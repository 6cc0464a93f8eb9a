# What the host cache keeps

## Problem

The [host cache](host-cache.md) evicted nothing below its limit of 51 GB. Under the desk it held about 26 GB, so the workers took 63 to 65 GB against a target of 48.
Much of it was segments that a scan had read once, and columns that no run read again.

## Options

| Option | Outcome |
|---|---|
| A lower limit | Not built. A working set just above it would be computed again and again, on a host with free memory |
| One timeout for all files | Not built. A timeout that matters within minutes empties the cache during a lunch break |
| **A short timeout above a quarter of the limit, and a long one below it** | Chosen |

A run that reads 30 GB every few minutes would then lose its blocks each time. So each worker remembers the names of the blocks that have left the directory, and exempts those that come back. That needs no shared state, but a restarted worker forgets them.

## Measurements

In the whole desk on 32 vCPUs the workers took 57 GB with this change and 56 with the later ones before [packed blocks](packed-blocks.md), of which 36.6 were their heaps and other anonymous memory.
Those commits had other changes too. In a half desk of batch runs, the cache ended with 10 GB of blocks and 0.09 GB of segments.

## What is left

The target of 48 GB needs smaller heaps too, since the bars that the desk reads every minute take about 9 GB. [Sharing later](task-threads.md#sharing-later) would save about 1 GB. What the expiry costs in repeated scans was not measured.
