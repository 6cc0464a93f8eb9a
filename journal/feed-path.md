# The feed path and compaction

## Problem
A feed of 150,000 events/s, ten times that in bursts, must be recorded exactly once through gateways that can die at any moment. Every batch is a blob and a catalog entry, so their number must stay bounded too.

## Stateless gateways
The producer's position lives in the catalog and in the client, and a gateway encodes a batch deterministically. Any gateway can therefore take any attempt, and the catalog recognizes a repeat by its hash.

The first client skipped a batch if, after resuming, `next_sequence` had passed it. That is unsafe: a delayed `open` can give a producer id back to an old session after another session has appended. The client now sends the batch again and lets the hash decide.

| Option | Outcome |
|---|---|
| Several batches in flight | Built [later](live-path-cost.md#several-batches-in-flight). The catalog takes only the next sequence, so gateways would have to reorder. With one in flight, batches grow with the load, and two producers carried 1.5M events/s |
| The client writes segments | Not built. Segment bytes are trusted by readers, so the gateway would decode and encode them again |
| Arrow in the Java client | Not built. It needs `--add-opens` in the user's JVM. The native batch is plain CBOR, and its decoding was 5% of the gateway's samples |
| At least 10 ms between batches (5f2bb9b) | Event to acknowledgement p50 36.1 ms |
| At least 20 ms (6295558) | p50 36.7 ms, with half the greatest possible rate of blobs and log entries. One run each, on a busy host |
| At least 50 ms | Against 20 ms in one pair of runs: the nodes took 3.1 cores instead of 4.1, and acknowledgement p50 rose from 49 to 60 ms. Not adopted, because events then miss their window more often |

## Compaction
Small runs merge only with their neighbors in the append order, eight or more at a time. Merging by size alone would chain overlapping ordinal ranges, and replay and export would have to hold them all. `CompactionPolicyTest` bounds the rewrites at 4 a row, and the small segments at 40, from 1 to 3 million rows a pass.

Compaction first reused the importer's partitioner, which sorted and packed every row once more and built its input row by row: 0.21 cores at 150,000 events/s on a saturated host. Decoding the segments straight into each partition's columns, with one request for all small inputs, took it to 0.10 to 0.14. The segment writer became faster at the same time, so that is not this change's gain alone; reading and partitioning, which it replaced, were 62% of the old profile.

The old policy called a run final only from a million rows, but partitions are smaller. Partitions of a feed without late rows share no ordinals, so each counted as a small run again and would have been merged for ever. I found that by reading; the market's late rows had hidden it. A run is final from 3/8 of a partition.

Compaction leaves the last 2 seconds alone, because live workers are fetching them. Before the commit, an order-independent checksum of the decoded new segments must equal that of the originals.

The property `fenceline.compaction.manual` exists because a test cannot otherwise know that it has read a recording before its compaction.

## Kafka
A source is an ordinary producer whose batches carry its offsets as a checkpoint. There is no consumer group: rendezvous hashing picks a gateway, and the fence token makes a wrong pick harmless. One gateway reads all of a topic's partitions, which bounds a source's rate by one core's JSON parsing.

## Where a window's lag goes
Median milliseconds after the as-of time, from temporary timestamps in `LiveBenchmark` (150,000 events/s, 8,000 keys, the whole cluster on 8 vCPUs of a busy host, 40 to 80 s after its start):

| Step | One aggregator thread | Four shards |
|---|---|---|
| The frontier reaches the worker | 7 | 11 |
| The step is folded | 73 | 73 |
| Evaluated | 80 | 84 |
| Staged on three stores | 97 | 104 |
| Committed | 107 | 120 |
| Sent to the subscriber | 117 | 129 |

The expected gain of sharding did not show, but the host's load doubled between the two runs. A cluster that young took about 6.5 of its 8 cores, and 2.1 after six minutes, so a short run probably measures the JIT compiler. In the warm profile, closing a step is 31% flushing buffered rows, 28% revisions and 41% new cells; only the last has to wait for the as-of time.

## Where the CPU time goes
Cores at 150,000 events/s in 100 batches a second, with one stream, without the JIT compilers. 16 vCPUs shared with other work, one sample of 15 to 20 s each.

| Process | c918ec4 | 5683890 |
|---|---|---|
| Generator | 0.17 | 0.17 |
| Producers | 0.13 | 0.14 |
| Gateway, of which compaction | 0.75, 0.22 | 0.51, 0.11 |
| Three stores | 0.81 | 0.47 |
| Three coordinators | 1.13 | 0.63 |
| All | 3.0 | 1.9 |

I expected rows to be the cost. They are not: ten times the rate takes only twice the CPU time (3.9 cores), so a row costs about 1.5 µs, or 0.23 cores, and that is the roofline of this design. The rest is about 15 round trips and six fsyncs for each batch, each on a thread that has slept and finds its caches cold. The generator shows it most clearly: 1.2 µs an event when it wakes every 2 ms for 300 events, and 0.47 µs for 3,000. A guide table instead of its binary search, and copying batches by column in the producer, gained nothing measurable.

Most of the gain is the [transport's](transport.md) and the log's. The profiles are flat now: no step above 0.05 cores is left except socket and file writes.

| Option | Outcome |
|---|---|
| A batch every 40 ms, aligned so that one commits just before each second (267b250) | 1.84 instead of 2.28 cores, but acknowledgement p50 37.6 instead of 24.3 ms, and no better window lag. One pair of runs on 8 reserved vCPUs. Removed |
| No token check at the stores for feed batches, whose commit checks the token anyway | About 0.3 cores by the profile. Not built: it is documented that a stale producer gets no receipt |
| Fixed-width columns instead of CBOR integers | 0.04 cores by the profile, for a second public format. Not built |
| Generating 100 ms ahead, so that the generator's caches stay warm | At most 0.1 cores, none of them the cluster's. Not built |

## Thirty minutes
On 5046d24, on shared cores, a store held 52 to 60 files from minute 2, where it had reached 387 without [archives](store-layout.md), and took 236 to 269 MB. Its memory had not been a leak: the parallel collector kept promoted blobs until its heap was full, and G1 frees them. A coordinator's files rose from 31 to 53 with the first snapshots, and then stayed at 53 to 57, because a small state store is compacted after each checkpoint. Replay and batch confirmed all 1,849 windows; [late rows](late-rows.md) explains why batch had failed.
