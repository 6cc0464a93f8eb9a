# Publishing a step's windows together

## Problem

Each live window had its own request to three stores, three token checks, a log entry, a long poll and a read. `StreamPathBenchmark` runs 500 trivial streams of 100 to 800 keys beside a light feed, on 4 workers, 3 stores, 3 coordinators and a gateway. They took 1.6 to 2.0 cores, most of it in system calls and in waking threads.

**Roofline.** The windows are 7 MB a second. Six SHA-256 passes, five socket hops and three writes of that are about 0.06 cores. With one stream the same cluster took 0.5 cores in its first minute, for heartbeats, the feed and compilation.

## Options

| option | outcome |
|---|---|
| one blob for all windows of a worker and shard | built [later](live-path-cost.md#shared-blobs). It would also save the stores' index entries and verdicts, but a blob would have many leases and need a reference count, in the code that fences writes |
| batching beneath the stager, in the transport | not built. Each stream's thread would still wake for each of three receipts |
| **a blob for each window, and shared requests** | chosen. No stored format changes, and each commit is checked as before |

A worker's first stream of a step waits for the shard's other streams, for at most 10 ms, and then stages and commits for all. A worker's only stream does not wait. The ids of a batch end in a common placement key. Without it the blobs would rank different stores as soon as there are more than three, and repair would move them.

The batch handles no failure. If it fails, each stream continues alone with the blob that it has, so one stale token costs the others a round trip. The alternative, an outcome for each blob in each store's reply, would have complicated the stager's failover.

The gateway polls each shard once for all subscribers whose next as-of time is over half a second away, and reads the windows of a reply with one request. A feed of all publications from each shard was not built, because the leader would need state for it.

## Measurements

The machine has 32 vCPUs, and other work kept its load average at 40 to 70, so the lags mostly show that work. The versions alternated twice. Each figure is from seconds 40 to 60, while the JVMs still compile. The second row has neither shared polls nor the earlier pause before each poll.

| version | all nodes, CPU ms a second | coordinators | workers | stores | gateway | lag p50; p99, ms |
|---|---|---|---|---|---|---|
| before | 1,866; 2,096 | 737; 811 | 553; 604 | 297; 341 | 280; 341 | 68, 96; 179, 153 |
| joint staging and commits | 1,524; 1,824 | 553; 668 | 460; 589 | 247; 304 | 264; 264 | 62, 83; 136, 179 |
| and shared polls and reads | 1,391; 1,606 | 536; 605 | 456; 535 | 237; 274 | 163; 192 | 53, 99; 98, 205 |

In one longer run at a load average of 30 to 40, the last version fell to 1,007 ms a second after 140 s, with a p50 of 41 ms and a p99 of 61 ms. Its earlier intervals after the first had a p99 of 87 to 146 ms. The 20 s in which all streams were rolled up took 2,459 ms a second, against 3,790 in a run before; a roll-up now reads its 128 blobs together, at a low thread priority.

**Wrong guess:** that the separate commits were most of the cost. Batching removed a quarter. The rest is spread thinly. In ms a second, the coordinators spend about 200 on messages and log writes, 35 on the scheduler and 30 on verdicts. The workers spend 60 on parking and waking streams and standbys, 45 on the aggregator and 30 on progress reports. The goal of a fraction of a core is not met. The next steps would be one thread for many streams, and telling stores which blobs were retired instead of asking again about each.

## Python

`urllib3`'s `stream` returns an HTTP chunk only after its final line break, which Jetty sends with the next chunk. Every window was therefore a second late. With `read1`, the medians over 34 windows were 1.0 ms after a raw socket for Python, 1.1 for Java, 1.7 for the CLI and 0.2 for curl. The maximum was 12 ms.
