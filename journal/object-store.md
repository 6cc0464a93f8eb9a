# The object-store tier

**Problem.** The desk publishes about 2 TB a day, and nothing published is ever deleted. With three copies a year is 1.7 PB of disks. Each copy also costs a store 300 bytes of heap.

## Choices

These were decided by reasoning. Only the chosen options were built.

| question | chosen | rejected |
|---|---|---|
| where a location is recorded | in the group that owns the blob, beside its reference. The verdict that stores already ask for gains the answer `moved`, so retiring a copy needs no new protocol, and a restarted store simply asks again | an index in the bucket needs a cache on the heap, and cannot be fenced. Rewriting the references would touch every publication and manifest |
| who moves a blob | any holder. The lease of a move claims its blobs, so three holders that decide alike upload once | one lease for each group lets a busy store starve a full one. A primary holder needs a second threshold for the others, above which all three upload, just when the cluster is overloaded |
| the leases | a second `LeaseTable` in each group | a shard's own table takes every lease for a task's |
| who reads the bucket | the stores, behind the existing read requests. No reader changed, and only stores have keys and load the client | workers and gateways would save a hop, but each would need both |
| buffering a read | a sparse, unlinked file | a heap budget must be released when a reply is sent, and the reply to a killed reader never is |
| verifying an upload | reading it back, against the committed SHA-256 of each blob. That also catches a wrong local copy | a server's checksum saves the download, but several S3-compatible servers reject the newer checksum headers |
| finding orphans | listing, one page at a time | a table of abandoned moves misses a zombie that uploads after its entry was cleared |
| the client | the AWS SDK's synchronous client, without Netty: 34 jars and 11 MB | MinIO's client was not tried |

A cluster without a bucket loaded no class of the SDK in any of its six nodes. The longer class path took a command without a start-up cache from 1.68 to 1.74 s of CPU time (medians of 10, alternating).

## What S3 promises

From Amazon's user guide and API reference:

| fact | use |
|---|---|
| A `PUT` takes up to 5 GB, and never adds a partial object | objects are under 100 MiB, so there are no multipart uploads to abort |
| `If-None-Match: *` fails with 412 if the key exists, or with 409 during a concurrent write | a delayed retry cannot replace a verified object. After 412 the mover reads the object back as usual; 409 abandons the move |
| A listing returns some or all of up to 1,000 keys | a short page does not end a pass, so the client's paginator fills it |

Safety does not depend on a listing's order or consistency, because only the group declares an object dead. A server that cannot read its own write only fails the verification.

## Restore and forced recovery

The first sketch named objects by group and token under the configured prefix. A cluster restored beside its original would then have deleted the original's objects, and its restored locations would have made its stores drop the restored blobs. A restore now deletes the tier's tables, and the next move chooses a random namespace.

A forced recovery can lose the commit of a move whose local copies are gone, and with it results that are weeks old. So an object is a self-describing pack, and the collector copies back the blobs of any object whose token the group does not know. A survivor that lacks the group's very first move lacks its namespace too, and at first the blobs were then lost although their objects were intact. Searching the whole prefix would read other clusters' objects, so each store records the namespaces that it has seen. That fails only if all those stores' disks are lost as well.

## Wrong guesses

- **Disk pressure is live bytes.** With that rule a test's store of 8 MB stopped for good at 7.2 MB: its live bytes were at their share, and its garbage was in a pack less than half empty, which is not rewritten. Pressure now counts all bytes but the garbage that is about to be reclaimed.
- **A store far above its share should not wait for full objects.** One that is filled by an uncommitted import would then make an object of every live window. A partial object now moves once it holds its group's share of 5% of the space.
- **One key was already fast enough.** It took 13% to 20% of the time of all keys. A fetch of one key is two small round trips, and the gateway had 4 in flight. With 16, alternating twice: 73 and 75 ms became 29 and 30, and content hashes 29 and 43 ms became 15.

One key of a moved result still takes two thirds of the time of all keys. Its chunks are one in each window, so 320 MB need about 1,400 requests. Only a layout by key would change that.

## Measuring on a busy machine

Alternating desk trials could not resolve a difference of 20% in p99, which is the third slowest of 270 runs. Single stalls of 1 to 4 s decided it, in four of six trials with a bucket and three of six without. A probe of the disk ran during the last three pairs, and its slow fsyncs coincided with gigabytes of other writes. The pair with the least other work had 0.21 s against 0.17 s. Pairs of trials that ran at the same time differed by 5%, 6% and 16%. That cancels the other work, but would also hide a stall that the tier causes on the shared disk. The stores used 0.4 cores instead of 0.2. The figures need repeating on a quiet machine, with the bucket on another disk.

The following trial has stores that hold a quarter of what it publishes. It ran at the same time as one without `--bucket` and `--store-capacity`, so both met the same other work, and each other's use of the disk. No run failed.

```sh
bin/benchmark DeskBenchmark --instruments 1000 --classes interactive --faults none --seconds 60 --warm-up 15 \
  --bucket --cluster-options "--stores=4 --gateways=1 --workers=1 --worker-heap=1500 --store-capacity=200MB"
```

| of 180 interactive runs, with the seeds 1 to 3 | without a bucket | with one |
|---|---|---|
| p50, s | 0.29, 0.15, 0.13 | 0.30, 0.15, 0.13 |
| p99, s | 2.56, 0.35, 0.40 | 2.70, 0.37, 0.47 |

Six pairs that alternated instead, with 2 workers, 90 s and 300 MB, had a p99 of 0.30, 0.99, 0.31, 0.54, 4.56 and 0.17 s without a bucket, and 3.74, 0.70, 1.06, 0.80, 0.29 and 0.21 s with one. Each figure above 0.5 s comes from one stall of a few seconds. The last pair met the least other work, and its difference of **27%** misses the target of 20%.

60 live streams ran for 90 s with `--move-after=3s`, while workers, a gate leader and a store were killed. None failed, the lag's p99 was 0.07 s before the feed's burst, and the replays agreed.
