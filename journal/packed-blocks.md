# Decimals of bar blocks in 4 bytes

## Problem

The desk's minute bars took about 12 GB of the host cache. On this virtual machine the first touch of that memory costs 1.4 ms of CPU time for each MB, about as much as the scan.
Reading rows is [bound by memory](task-threads.md#reading-rows-is-bound-by-memory), and between hosts by the links.

## Options

| Option | Outcome |
|---|---|
| **An int32 and a power of ten for each partition** | Chosen. A vector division restores the bits, and the encoder checks each value with that division |
| float32 | Not built. A price such as 123.45 is not a float32. It would suit columns that were imported from float32 |
| Blocks in key order, so that a universe reads only its keys | Not built. A fifth of the cache lines cost a third of the time of all, and a universe has more, before the transposition |
| Differences between bars, or fewer bits | Not built. A row could no longer be read by itself |

A row keeps its word indexes, and its bitmap moves to another section, so that only `RowSection` knows both encodings. Five of the desk's seven minute aggregates are packed. Its closes are not rounded, and
products have too many digits. One value that does not fit leaves its partition unpacked, which for daily bars is the whole block.

## Measurements

`DeskFlowBenchmark` ran both commits at once on a saturated machine, once each.

| | before | after |
|---|---:|---:|
| `--class minute --instruments 3000 --minute-sessions 47 --runs 16`: MiB of blocks | 2,094 | 1,518 |
| mean core-seconds of its second 8 runs | 1.54 | 1.28 |
| 80 interactive runs: MiB of blocks, with columns | 1,544 | 1,381 |
| mean core-seconds of the second 40 | 0.478 | 0.474 |

13 of the 16 minute runs were faster. The blocks were on the heap, so this omits the gain in page faults and transfers, which was not measured.
