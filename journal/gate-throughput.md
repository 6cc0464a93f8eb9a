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
