# Recovery from a burst

## Problem
After 1.5 million events/s for 10 s, lag must be normal within 5 s. Equal code needed either no time at all or 6 to 15 s. I suspected a regression between 5046d24 and c1a9883, or a slow disk.

A timeline of each second's lag, append latency, CPU time and disk writes showed another cause. On a busy machine, append latency rose steadily through the burst, to 3.9 s, while 2 to 4 of the 8 vCPUs were idle. Two mechanisms lowered the capacity as soon as a backlog existed, which explains why runs were either perfect or bad.

## The producer
A producer has one batch in flight, so its throughput is the batch size over the round trip. It cut a caller's batch into slices of 65,536 rows, and sent only whole slices. Once the generator fell behind, it passed 75,000 rows at a time: one full slice and one of 9,464, which no full slice could join. The backlog thus nearly halved the mean batch.

67a234e fills a batch across those boundaries. It also lets a batch grow to the limit of an append, about 300,000 rows here, if that would take under a second at the previous batch's rate. Without that condition, a slow connection could lose its lease during every upload.

## The live aggregator
Once appends lag by a bar, every row arrives after its bar's as-of time, and is a revision. The aggregator kept a hash set of each key's changed event times, which took 23% of its thread. At 500,000 changes it gave up and folded each changed key's whole lookback, 41 bars.

Only the last changed time of each bar decides which cells are reached. 1fc2c46 keeps just that. Single times are kept only for a cell that has a summary, and at most 256 of them.

## Results
`LiveBenchmark --phases burst --warm-up 35` on 8 vCPUs of a machine with a load average of 50 to 65. Each change alone on 9491b04, two alternating runs:

| Code | Recovery, s | Worst lag, s | Worst append, s |
|---|---|---|---|
| 9491b04 | 2.0, 5.8 | 1.9, 5.4 | 0.95, 1.06 |
| The producer's change | 0.1, 0.3 | 0.72, 0.72 | 0.60, 0.42 |
| The aggregator's change | 0.4, 0.3 | 0.54, 0.57 | 0.82, 0.53 |

On an idle machine, both 9491b04 and 1fc2c46 recovered at once in three runs. With twice the rate, a burst of 3 million events/s, 9491b04 needed 9.7, 5.4 and 6.1 s, and 1fc2c46 0.6, 1.2 and 1.3 s.

## What did not help
| Option | Outcome, one run each |
|---|---|
| Huge pages for the gateway's heap, which G1 shrinks and grows during a burst | Page faults fell from up to 97,000 a second to about 1,000. But the first touch of new memory moved into the collections, whose longest pause rose from about 30 to 242 ms |
| Mapping key codes once for each source batch when the producer joins batches | 9.3% of the client's CPU time became 8.7%. Batches of 2 ms repeat few keys |

## What is left
The generator's thread and the aggregator's thread each take 40 to 60% of a core at 1.5 million events/s on a busy machine, so about 3 million is the limit of one aggregator. Datasets could be applied in parallel beyond that.
