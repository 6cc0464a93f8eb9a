# Fewer and larger blobs for a step

## Problem

With the live load alone, the nodes served 2,750 requests a second. A published blob causes about 20: three to stage it, three token checks, two for each linearizable read, the commit with its
replication, a poll and a read. Four workers and eight shards should need 32 blobs a second, but had 57 shared and 18 single ones. A batch closed 10 ms after its first window, and a worker's streams take longer than that to arrive.

## Options

| option | outcome |
|---|---|
| One blob for all shards | Not built. A blob belongs to one shard's ledger |
| Wait for all of a shard's streams | Not built. One wide stream would delay the others |
| **Close a batch after 6 ms without an arrival, or after 40 ms** | measured with the next |
| **Count 8 ms for each shard in a worker's load** | A shard's streams then gather on one or two workers. Standbys are placed as before, so a failure still spreads its streams |

Together they gave 30 commits a second in one trial on 32 vCPUs, and 62 on 16 saturated ones, where streams arrive with longer gaps and had been moved. The CPU time was not compared on a quiet machine.

## Streams that are behind

Each step has its own provenance, so a stream that was several windows behind had several parts, and staged each as a blob of its own. Subscribers whose next window was under half a second away left the shared poll, and read each
window alone. While 500 streams caught up, the stores received 977 staging requests a second instead of 288, and the gateways sent 622 polls and 397 reads of single windows. So a slow disk got more syncs.

A stream now puts all its parts into the shared blob. The gate needed no change, because it checks slices in order. Late subscribers share a poll that closes after 2 ms without an arrival. In one later start, the
figures were 476, 112 and 50, beside 364 shared polls. The two starts were not equally far behind.

## What is left

A stream still publishes and evaluates in turn, so it falls behind once its syncs take over a step. About 18 windows a second are committed alone, probably those of wide streams.
