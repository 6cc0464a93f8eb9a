# Commit throughput of the gate

## Problem
The targets are 25,000 fenced commits/s on one shard and 110,000 over all. The first version of
`GateCommitBenchmark` gave 14,200 to 15,000 on one shard.

Each row below is one run: the range of three intervals, 1,000 closed-loop streams, three coordinators
and the client together on 8 virtual cores. The machine's other 24 cores were busy, with a load average
of up to 260, and rows 2 to 4 ran under a profiler. The versions were not alternated, so small
differences mean little.

| version | commits/s | CPU of the 3 coordinators, µs a commit |
|---|---|---|
| 7 RocksDB puts a commit (536f251) | 14,200 to 15,000 | 428 to 446 |
| leases, tasks and cursors written only at checkpoints: 2 puts (f60241a) | 14,700 to 15,400 | 385 to 432 |
| binary hashes, array-shaped records, size-tiered compaction, larger memtables (35da497) | 16,300 to 17,800 | 273 to 290 |
| puts in background batches, half as many snapshots (eb0c19f) | 17,700 to 19,400 | 253 to 278 |
| the same gate code without the profiler (a231a24) | 22,000 to 23,500 | 224 to 238 |

## What the profiles showed
- **Wrong guess: the puts dominate.** Removing five of seven gained almost nothing. Puts fell only from
  13% to 9% of the CPU, and compaction rose to 19% as the state grew. A thousand streams append to a
  thousand key ranges, so each leveled compaction rewrote a whole level.
- Then the one thread that applies a shard's log was the limit, at 45 µs a commit, a third of it in
  memtable inserts. With those in the background it needs about 29 µs: 7 to decode, 5 for three
  receipts, and the rest to encode and update tables.
- A checkpoint flushes the memtable under the shard's lock. That is the likely cause of the 200 ms
  maximum latency.

## Roofline
The apply thread allows about 34,000 commits/s on a shard. All replicas together spend 265 µs, so
8 cores allow 30,000 less the client's share, and 110,000 would need 29 cores for the coordinators.
What a commit must do is far less: three HMACs, about 400 bytes of log and 250 of state on each replica,
which I estimate at under 10 µs.

Not tried: a hand-written codec, several commits in one log entry, decoding and verifying in parallel
before the apply thread, and flushing before a checkpoint takes the lock. The desk needs 3,000
commits/s at its peak.

## 25 million publications
One coordinator, 8 shards, no roll-ups. Over ten intervals of 2.5 million commits, the live heap stayed
at 40 to 46 MB and the CPU time at 97 to 114 µs a commit, without a trend. Latency followed the CPU
that the run could get: p50 was 23 to 25 ms at 15 and at 25 million on 8 pinned cores, and up to
125 ms on shared ones. The restart after SIGKILL took 12.4 s.

## Batching and fewer thread hand-offs

Most of the "not tried" list above. The machine's other cores again had a load average of 35 to 130.
Three runs of one build gave 143 to 175 µs a commit, so a difference under 15% in a cluster run is
noise. The changes of 691e8b6 and ce73c3a were timed only together; a share in the second table comes
from the profile before the change, and is an upper bound of its gain.

| version, 8 shards and 1,000 streams on 8 cores | commits/s | coordinators' CPU, µs a commit |
|---|---|---|
| c918ec4 (the figures above) | 20,600 to 25,000 | 220 to 320 |
| ce73c3a, five runs | 28,400 to 39,200 | 143 to 188 |
| with G1, less inlining, uncompressed log tables and a type test for scalars in the codec | 29,900 to 34,600 | 162 to 164 |
| followers apply every 25 ms (f9c9a5b) | 35,000 to 42,300 | 142 to 162 |
| one entry in replication instead of two (not kept: it adds latency at low load) | 38,000 to 42,500 | 144 to 158 |

| change | its own effect |
|---|---|
| positional codec ([transport](transport.md)) | one thread: decoding a commit 5.8 to 1.4 µs, encoding 3.3 to 2.5 |
| that codec for values, and a cloned HMAC instead of a new one | one thread: applying 16.4 to 11.5 µs; 17.6 to 11.9 kB allocated |
| several commands in an entry | JRaft's cost and the fsync are paid once an entry; not timed alone |
| checkpoints in the write pipeline, and scans that merge its batches | no flush under the lock. The maximum latency, 90 to 400 ms, did not show it on this machine |
| the last 8 entries cached | 2.7 to 3.3% of a coordinator: JRaft read a whole entry from RocksDB for its term at each append |

Commands are packed at the leader, not in the client. Real commits come from hundreds of workers, each
with one or two in flight, so a client would have nothing to pack.

One shard then did 24,400 to 31,700 commits/s in three runs, against 19,900 to 20,600 for c918ec4 between
them. Its apply thread also encoded and sent every reply. Handing batches of more than 64 replies to
another thread gave 40,300 to 45,100 in two runs, against 35,200 to 37,900 without it between them, on a
quieter machine.

## Tried on one thread, and dropped

| change | apply, µs | RocksDB's threads and the collector, µs |
|---|---|---|
| none (four runs) | 8.9 to 11.9 | 11.2 to 12.3 |
| sets of changed runs and flows, instead of keyed write-back records | 10.3 | 10.9 |
| with batches of 4,096 keys instead of 512 | 13.0 | 7.0 |
| with 6 MB memtables instead of 24 | 10.3 | 12.9 |

Recycling the log's write-ahead files would cut an fsync from 0.54 to 0.37 ms here. We left it, because
recovery then has to tell damage from an old file's remains.

## Wrong guesses, and the distance left

- "The codec and the per-entry cost are most of it." Removing most of both gave a third. Of the
  remaining 55 µs on each replica, decoding and applying take 18, the state's memtable, flushes and
  compactions 10, the log 7, messages and JRaft 10, and the compiler and collector 7. No function
  has more than 5%.
- The 10 µs estimate assumed warm caches. The same commit that takes 11 µs in a loop took 170 µs at 300
  real runs a second, on a thread that had just woken, in a JVM that was a minute old.
- "More cores or larger batches will do it." 32 cores, half of them saturated by other work, gave
  51,700 to 56,800 commits/s. 8,000 streams on 16 cores of their own gave 65,600 to 75,400, still at 148
  to 164 µs, so little of the cost is per entry. The neighbors matter more: at 0118c5e, two runs in a row on
  8 cores gave 36,000 and 55,000. With a load average of 23, 2,000 streams on all 32 cores gave 94,000 to
  98,600, which is 10 to 15% short of the target.

The next step would be a state layout with one append for a stream's commit instead of two sorted
inserts, and receipts verified only by the leader. We estimate a quarter for both together.

## Failover

With 1,000 streams saturating 8 cores, the slowest commit around a SIGKILL of the leader took 331 and
335 ms, so the election was left as it is. Other runs gave 327 to 580 ms, and 1,026 ms with 8,000
streams in the one client process.

## From 110,000 to 190,000 on an idle machine

Release 0.2.0 did 107,000 to 114,000 commits/s on 32 idle vCPUs, so the target had no margin. We had
taken CPU time for the limit, but half of the vCPUs were idle. The one disk was 96% busy at 820 MB/s,
and it writes about 880. Per-thread I/O counters showed why: a 322-byte command cost each replica about
1.7 kB, most of it in the log's write-ahead file, flush and compactions.

**Roofline.** A commit has 64 bytes of hashes that no encoding removes, in the log and in the state of
three replicas: the disk allows 2 million a second. Three HMACs, a codec pass on each hop and two
inserts on each replica are about 20 µs by our estimate, so 32 vCPUs allow over a million. But 2,000
closed-loop streams do 2,000 commits a round trip. A synced append takes 1.3 to 1.8 ms here. Waiting for
half of one, making one and crossing the network twice is about 3 ms, or **650,000 a second**.

All rows have 8 shards and 2,000 streams on 32 otherwise idle vCPUs. A range spans a run's intervals.

| version | thousand commits/s | coordinators' µs a commit |
|---|---|---|
| 9491b04, three runs | 109 to 123 | 109 to 136 |
| f098131: the first four changes below, two runs | 100 to 130 | 96 to 125 |
| the same with its data in memory, only to locate the limit | 157 to 165 | 110 to 114 |
| b7edf1a: the next three too, three runs | 157 to 203 | 65 to 95 |
| with a young generation of up to 512 MB instead of 128, of which G1 used 270; one run | 179 to 215 | 65 to 84 |
| and transparent huge pages (not kept); one run | 178 to 215 | 63 to 81 |
| c8e1360: a young generation of 256 MB, three runs | 174 to 223 | 63 to 76 |

While other tenants loaded the host, 9491b04 gave 79 to 96 and b7edf1a 118 to 141.

The changes of a row were timed together. Their own effects come from profiles on 8 vCPUs, as shares of
a total that fell from 200 to 125 µs.

| change | its own effect |
|---|---|
| no lock in the path of a request | not separated; 2% of the client was the thread that wakes contended virtual threads |
| memtable insert hints for each 9-byte key prefix | the state's writer 15% to 12%; the skip list search (5.5%) left the profile |
| runs, leased tasks and leases stored whole at a checkpoint; window sets as arrays | removed about 5%. With 10,000 streams and full roll-up backlogs, the checkpoint holds the lock for a median of 200 ms, against 300 with tracking, on busy cores |
| one description of a blob for its three receipts | formatting 2.7% to 2.5%, of a total that fell by a third |
| generated codec ([transport](transport.md)) | decoding 4.1% to 2.6%, encoding 7.6% to 4.4% |
| signatures verified by the leader only, and not logged | 8.1% to 2.4%, and none of it on the apply thread; 99 bytes less |
| LZ4 for entries of 4 or more commands, and a later log compaction | costs 2%. With the previous row, a replica wrote 490 MB instead of 1,720 for about the same commits, before its first compaction |

A follower does not verify signatures that its leader verified. Both have the same secret, and Raft
trusts the leader anyway. The checks that depend on the state still run on every replica.

### Pages: built, and removed

The state's two inserts a commit were then a quarter of the CPU time. c339efd kept 16 consecutive entries
in one value, and migrated old data. The writer fell from 15% to 2%, but the apply thread had to look up
each new page, which took a quarter of its time, and the live heap grew by 20 MB. Alternated with
b7edf1a on a host that became busy, it gave 139 to 161, 111 to 130 and 130 to 160 thousand, against 172
to 203, 157 to 177 and 118 to 141. **Wrong guess:** that CPU time is equal wherever it is spent. In a
closed loop with idle cores, only the time between a request and its reply counts. Remembering that a
page is its flow's last would save the look-up; we did not try it, because the target needed no new format.

### The distance left

A round trip takes 9 ms instead of 3, and 30% of the vCPUs are idle. It crosses about 14 threads, and
waits at each for the batch before it. A log of our own in preallocated files would write each byte once,
and `dd` syncs an overwrite in 1.0 ms against 1.8 for an append. We did not build it: a quiet group
would keep old segments alive, so it needs its own compaction and damage detection.

### 25 million publications again

The benchmark's failover step had broken `--coordinators 1`. With that fixed, a sole coordinator's heap
stayed at 33 to 35 MB. With three, which had never been run, it rose steadily from 44 to 61 MB. Class
histograms showed a growing number of JRaft's pooled send buffers, so 2370bad disables the pools.
The heap then stayed at 33 to 35 MB over 15 million commits, on 8 vCPUs.
