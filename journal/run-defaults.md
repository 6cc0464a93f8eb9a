# Checking a run's defaults against its data

## Problem

A daily flow without a delay published no rows, and one stray record started a run in 1970. Telling these from valid runs needs the records' times, but segment statistics hold only bounds, and a submission must take a few milliseconds.

## Options

| option | outcome |
|---|---|
| Statistics only | They cannot tell which bar a record misses |
| A profile stored at import | It is missing for all existing data, and for feeds |
| A scan for each dataset and schedule | It reads billions of ticks to learn nothing |
| **A cached summary that serves every schedule** | Chosen. It samples 3 to 64 segments, and reads all of them only if the sample looks like a daily table |

## What failed

The first version read the sample at the first submission. A fault test that submits while all stores are paused then failed, and the first run paid for the reads. The gateway that seals now prepares the summary.

A feed of one record that arrived 39 ms after its 100 ms bar was refused for "most records". Live datasets of under 1,000 rows are now spared.

## What the checks cost

A temporary timer around the checks that sample data gave these milliseconds for a run of 60 windows over 2,500 days of 1,000 keys, on 4 shared cores. Each median is of 150 submissions, after 50 others.

| flow | first submission | same range again | a new range each time |
|---|---|---|---|
| with `delay 5m` | 7 | 0.3 | 0.6 |
| without a delay | 57, in a new gateway | 1.0 | 10.6 |
| without a delay, adjusted for splits | 35 | 1.0 | 9.0 |

A flow without a delay samples each new short range, as it did before the checks of a stated delay and of splits existed. The delay histograms would spare that read, as they do with a delay, but the note on a single late key would be lost.
