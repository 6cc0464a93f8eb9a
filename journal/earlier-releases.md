# Comparisons of the releases up to 0.3.0

These figures compare release 0.3.0 and the commits before it with earlier releases. The manual keeps only the newest figure of each topic. "The desk" here is the lighter load that [the desk benchmark](desk-benchmark.md) replaced, and some of these commands no longer exist.

## The main job

`bin/python benchmarks/main_job.py --rounds 5 --warm-ups 6` imports 100 million rows of 8,000 instruments with 2% revisions. The default local cluster (2 workers with 950 MB heaps) and exact, preloaded Polars 1.44.2 then alternate on the same 8 vCPUs of an otherwise idle virtual machine. A run has a new flow id, and is timed from its submission until its last window is durably published with 3 copies. Every cell of each flow's last runs agreed with Polars.

Commit 4a36299 alternated three times with release 0.2.0. The table gives medians in seconds, and the slowest single run. The host was contended during the second run of 4a36299 and the first of 0.2.0. The `baseline` figures are from a separate run on the same kind of machine.

| Case | Polars | `baseline` | 0.2.0 | Current | Slowest | Times Polars' speed | Target |
|---|---|---|---|---|---|---|---|
| `intraday`, no cached bars or results | 1.63, 2.23, 1.45 | 1.09–1.19 | 0.61, 0.51, 0.54 | 0.48, 0.62, 0.42 | 0.72 | 3.39, 3.57, 3.44 | 3 |
| `daily`, the same | 0.81, 0.93, 0.83 | 0.62–0.70 | 0.23, 0.23, 0.22 | 0.23, 0.24, 0.23 | 0.28 | 3.54, 3.82, 3.63 | 3 |
| `intraday`, another `n` with shared bars | | 0.43–0.51 | 0.34, 0.26, 0.26 | 0.26, 0.34, 0.22 | 0.40 | 6.3, 6.5, 6.7 | 5 |
| `daily`, the same | | 0.13–0.16 | 0.073, 0.076, 0.076 | 0.070, 0.080, 0.074 | 0.092 | 11.6, 11.6, 11.1 | 10 |
| `intraday`, cold JVMs and caches | | 4.6–6.2 | 4.6, 3.3, 3.4 | 2.7, 3.3, 2.6 | | 0.6–0.7 | |
| `daily`, the same | | 3.7–4.5 | 2.3, 2.9, 2.6 | 2.4, 2.5, 2.4 | | 0.3–0.4 | |
| Import of `intraday` from Parquet, 3 copies | | 18.6–23.3 | 14.8, 10.0, 10.6 | 9.3, **10.5**, 9.0 | | | 10 s |
| Import of `daily` | | 18.8–22.5 | 9.3, 10.6, 10.4 | 9.5, **13.2**, 8.9 | | | 10 s |
| A tiny run through HTTP | | 0.025–0.027 | 0.016, 0.017, 0.013 | 0.015, 0.013, 0.015 | 0.024 | | 0.030 s |
| A CLI call | | 0.73–0.81 | 0.27, 0.28, 0.21 | 0.26, 0.23, 0.25 | 0.30 | | 0.4 s |

Runs are limited by CPU. Folding records into bars takes about 30% of an `intraday` run and 40% of a `daily` run. Most of the rest is stage 2, hashing and storing three copies, and JIT compilation.

## The desk at its peak

`bin/benchmark DeskBenchmark` runs for 10 minutes and needs 60 GB of disk. One virtual machine with 32 vCPUs holds 3 coordinators, 4 stores, 2 gateways, 8 workers and the load generator. The load is open-loop: 300 analysts submit 5 distinct runs a second and a 200-run sweep every 2 minutes, beside a feed of 150,000 events a second and 50 streams (2 over all 8,000 instruments, 48 over 300). Each minute the busiest worker is killed and another is paused for 15 s; once, a gate leader and a store are killed.

All runs compute over 8,000 instruments, but to fit the disk only 10% publish a value for each; the others publish a summary. Minute flows have 30-minute windows. A run is timed from when it was due until all its windows are downloaded. In each case, no run or stream failed, the last windows of 7 runs equalled the reference evaluator's, and 3 streams equalled batch.

The first column has two runs of commit 3d50aec, on a somewhat contended host. The others are one run each of 466a454 on another machine, with `--rate N --seconds 70 --warm-up 40`, which includes each fault once.

| Measure | Target | 5 runs a second | 12 | 18 |
|---|---|---|---|---|
| Interactive runs: p50, p99 | 0.5, 2 s | 0.20, 1.50; 0.20, 1.65 s | 0.28, 1.56 s | **0.57, 2.77 s** |
| Those with a value for each instrument | | 0.42, 1.72; 0.42, 1.70 s | 0.53, 1.53 s | 1.06, 2.74 s |
| Greatest extra time of a run that lost a lease | 3 s | 1.67; 2.98 s | 0.6 s | 1.0 s |
| Sweeps | 30 s | 3.2 to 10.8 s | 4.3 s | 20.4 s |
| Interactive p50 during and between sweeps | at most double | **0.47, 0.19; 0.45, 0.19 s** | 0.42, 0.27 s | 0.60, 0.55 s |
| Month runs, year runs: p99 | 10, 60 s | 1.8, 5.0; 1.9, 4.5 s | 1.7, 3.2 s | 3.9, 11.8 s |
| Live lag: p99, maximum | p99 250 ms | 110, 232; 129, 339 ms | **316**, 473 ms | 150, 177 ms |
| Runs for each core-hour, sweeps included | | 753 | 1,710 | 2,369 |

At 5 runs a second, 14 of the 32 vCPUs are busy on average. In 70 s, one failover can delay 1% of the live windows.

With `--seconds 85 --warm-up 40 --sweep-interval 60`, every fault and two sweeps strike a young cluster. In three alternating runs, the medians equal those of release 0.2.0, but the tails of live lag and year runs are worse, for a cause that is not established:

| Measure | 0.2.0 | Commit 75eba62 |
|---|---|---|
| Interactive p50 | 0.29, 0.25, 0.25 s | 0.25, 0.26, 0.28 s |
| Interactive p99 | **2.17**, 1.87, 1.42 s | 1.72, 1.57, **4.09** s |
| Its p50 during sweeps over that between them | **2.9, 2.3, 2.6** | **2.6, 2.2, 3.5** |
| Slowest of 4 year runs | 5.5, 3.9, 4.5 s | 7.5, 6.9, 12.3 s |
| Live lag p99 | 164, **1,762**, 167 ms | **1,116, 731, 2,698** ms |

## Live

`bin/benchmark LiveBenchmark` sends 150,000 trades and quotes a second, open-loop, over 8,000 instruments, to one stream of one-second windows with four outputs. The whole cluster and the load share 8 vCPUs. Every run recorded all its rows, and every window's hash equalled that of batch, and of replay where it ran.

With `--warm-up 45 --seconds 120 --phases steady`, in alternating runs on an idle machine:

| Measure | Target | 0.2.0 | Commit ea12e8d |
|---|---|---|---|
| As-of time to subscriber, p50 | | 24, 21, 21 ms | 21, 19, 20 ms |
| Its p99 | 50 ms | 41, 36, 31 ms | 35, 32, 38 ms |
| Its maximum | | 49, 37, 33 ms | 36, 91, 43 ms |
| Event to durable acknowledgement: p50; p99 | | 19; 33 to 37 ms | 18; 32 to 33 ms |
| The first replay of those 166 windows | 50x real time | 32, 55, 51x | 50, 54, 64x |

Each replay task loads its own lookback, so a shorter recording replays more slowly.

With `--phases burst,kill,steady,pause --warm-up 35 --seconds 40` at commit 0f3ebec, while other work used the machine's disk and its other cores:

| Measure | Target | Three runs |
|---|---|---|
| After 1.5M events/s for 10 s, until lags and appends stay under 250 ms | 5 s | 0.1, 1.4, 1.2 s |
| Worst lag in that burst | | 1.4, 1.1, 0.9 s |
| Gap when the worker is killed | 1 s | 0.38, 0.39, 0.50 s |
| Gap when it is paused | 3 s | 0.32, 0.32, 0.32 s |
| Worst lag while the killed worker restarts | | 68, 109, 125 ms |

`--phases steady --seconds 1800`, one run of the same code on that busy machine, recorded 279 million rows. Lag was p50 32 ms and p99 120 ms, and the 1,847 windows replayed at 59x.

| Greatest per node | Minute 5 | 10 | 20 | 30 |
|---|---|---|---|---|
| Store: MB of memory; files | 243; 74 | 241; 75 | 261; 74 | 340; 78 |
| Coordinator | 289; 32 | 270; 55 | 271; 57 | 276; 59 |
| Gateway, which varies from 392 to 2,108 MB | 1,737 | 1,753 | 1,847 | 910 |
| Worker | 711 | 760 | 765 | 813 |
| MiB on a store | 1,172 | 2,053 | 3,760 | 5,739 |

The store's memory rose by 74 MB in minute 22, and then stayed level. A store gains one file for each 2 GiB, and a coordinator's first snapshots add 22.

## Scale

Separate virtual machines of 8 vCPUs and 32 GB on shared hosts, with TLS. A machine has 4 to 8 physical cores; the hypervisor does not tell. The network is tunnelled (round trip 2 ms or more, about 280 MB/s a machine), and processor speed varies up to twofold. Every node is its own process. Load generators have further machines, except in the large history. Figures are of commit ff8f908 and of one run, unless stated.

### 1,000 nodes

26 machines: 5 with a coordinator each, 5 with a gateway, 6 with 5 stores, and 10 with 96 workers of 3 slots. `bin/benchmark CommitRateBenchmark --config client.json` submits small runs open-loop. Each is computed, staged with 3 copies and committed, and 100 are compared with the reference evaluator. The latency is that of a worker's commit call. At 186,000 commits a minute, fewer than 200 slots are busy at once.

| Measure | Target | Result |
|---|---|---|
| Start, two runs | 2 minutes | 55 and 45 s |
| A worker that has had no task | 100 MB, 1% of a core | 93 to 95 MB resident, 0.3 to 0.5%. With tasks, up to 225 MB |
| Commits for 15 minutes, two runs | 60,000 a minute | 61,187 and 61,190 commits a minute, of 4 windows each; no failed run |
| Their latency | p99 25 ms | **95.11%** and 99.67% within 25 ms; 99.82% and 99.99% within 50 |
| Peak, for 30 s | 180,000 a minute | 294,385, the highest load offered; 52% within 25 ms, 95% within 50 |
| Leases lost in those loads | 0 | 0 in 2.2 million runs |

**The first run missed the latency target.** Heavy benchmarks ran on 16 to 36 other machines meanwhile, and the hypervisor took up to 18% of a coordinator's CPU time. The second run missed it in 2 of its 15 minutes (97.9 and 98.5%), those in which the coordinators lost the most CPU time.

| Fault at 186,000 commits a minute | Seconds below 90% of the rate (target 10) |
|---|---|
| Pause 320 workers for 25 s | 1 |
| Cut off 3 machines for 25 s | 3, and 3 when they return |
| Destroy the scheduler's machine and one with 5 stores | 2 |
| The repair, which ends 5 minutes later | 2 of 275 |

None of 1,550,000 runs failed, 1,440 stale tokens were rejected, and `FaultHistory`, which ran beside the faults, found no violation.

**Saturated workers do lose a few healthy leases:** 50 of 84,017 under the desk's mix, 17 of 529 in the large history, and 15 in the batch runs that verify the streams. The scheduler takes 320 ms without a report for a failure, and workers with 8 GB heaps paused for up to 406 ms. Every such task succeeded on a retry.

### 1,000 streams

`bin/benchmark LiveBenchmark --config client.json --phases steady,steady,steady --seconds 60 --warm-up 60 --replays 0 --verified-streams 60 --full-streams 20 --narrow-streams 980`, on 15 machines: 5 with a coordinator and a gateway, and 10 with a store and a worker. The lags include 9 ms, the most by which a coordinator's clock led the client's.

| Minute | Lag p50 | p99 (target 250 ms) | Maximum |
|---|---|---|---|
| 1 | 92 ms | 188 ms | 890 ms |
| 2 | 101 ms | 214 ms | 568 ms |
| 3 | 104 ms | 226 ms | 490 ms |

No stream had a gap or lost its lease, and every window of 60 streams equalled batch. The subscribers use all 5 gateways. Builds before release 0.2.0 had a p99 of 162 to 180 ms on other machines, and **missed** the target with all subscribers on one gateway: 376 to 414 ms in three runs, with unmeasured clock offsets.

### Scaling of the desk's mix

`bin/benchmark DeskThroughputBenchmark --config client.json --concurrency N` saturates the cluster with one run in progress for each vCPU, without sweeps, streams or faults. 2% of the runs publish a value for each instrument. Each machine has a store, a gateway and a worker, and 3 also a coordinator. Each load generator keeps at most 64 runs in progress. At ff8f908 no run failed, and the samples equal the reference evaluator's.

| vCPUs | Runs a second, in three intervals of 20 s | Efficiency (target 80%) | Shortly before efc02b3 | Efficiency |
|---|---|---|---|---|
| 32 | 25.8, 25.7, 27.7 | | 23.4, 21.9, 22.6 | |
| 64 | 44.9, 39.3, 42.8 | 80% | 48.8, 42.9, 41.5 | 98% |
| 128 | not run | | 87.1, 83.2, 86.3; one of two generators' samples was not checked | 94% |
| 256 | 219.2, 183.7, 209.6 | 97% | 182.1, 170.8, 158.9 | 94% |

### A large history

`bin/benchmark LargeHistoryBenchmark --config client.json`, with `import` and then `run`, on 16 machines: each has a store, a gateway and a worker, and 5 also a coordinator. Each machine imports a share through its own gateway. Samples are compared with the reference evaluator. Memory is the peak of any node in GB: without mapped files, and with them.

| Measure | 304 million records, near efc02b3 | 3.04 billion | Target |
|---|---|---|---|
| Import, generation included | 26 s | 86 s; 123 s at 164832b | 10 minutes |
| A daily flow, no cached bars | 1.0, 0.7, 0.7 s | 1.3, 1.3, 1.3 s; 1.6 and 3.2 s at 164832b | 15 s |
| The same on new workers, with no cached segments | 5.7 s | 25.5 s; 25.0 s at 164832b | |
| Coordinator (1 GB heap) | 0.3, 0.4 | 0.3, 0.4 | |
| Store (1 GB) | 0.7, 0.7 | 1.2, 1.2 | |
| Gateway (3 GB) | 1.8, 2.1 | 2.6, 5.0 | |
| Worker (8 GB) | 2.0, 2.3 | 5.0, 7.1 | |

The network bounds the run on new workers. An equal share of the 61 GB would take 13 s, and the busiest worker receives 6.5 GB, which takes 23 s.

## Gate

`bin/benchmark GateCommitBenchmark` sends fenced commits with three signed receipts to 3 coordinators, from closed-loop streams unless `--rate` is given. Nothing is computed or stored. It checks every cursor and a sample of the hashes. The coordinators and the client share one disk and 32 otherwise idle vCPUs (AMD EPYC). Runs alternated with release 0.2.0. Semicolons separate runs, and a range spans a run's intervals.

| Measure | Target | Result | Release 0.2.0 |
|---|---|---|---|
| Eight shards, thousand commits/s (`--shards 8 --streams 2000 --warm-up 28 --commits 1500000 --intervals 3`) | 110 | 175 to 203; 184 to 223; 174 to 206 | 109 to 123; 109 to 112; 109 to 122 |
| CPU time of a commit in all three coordinators, in those runs | | 63 to 76 µs | 109 to 136 µs |
| Slowest commit around a SIGKILL of its leader, in those runs | | 240 to 271 ms | 290 to 306 ms |
| One shard, thousand commits/s (`--shards 1 --commits 600000 --intervals 3`) | 25 | 40 to 45; 88 to 90; 91 to 95 | 25 to 34; 32 to 35; 71 to 72 |
| p50 at 1,000 commits/s, ms (`--shards 8 --rate 1000 --warm-up 10 --commits 20000 --intervals 2`) | | 5.8 to 9.2; 1.4 to 1.5; 1.6 to 1.7 | 4.2 to 6.4; 1.7 to 1.8; 1.4 to 1.5 |
| p99 in those runs, ms | | 21 to 35; 2.8 to 3.5; 4.4 to 9.8 | 12 to 22; 3.9 to 4.6; 3.6 to 5.6 |

The first three rows are from c8e1360. The others are from 1ccaf4a, while other virtual machines loaded the host, most of all in the first runs. One eight-shard run of 0f3ebec on another machine gave 124,000 to 143,000 commits/s.

`--shards 8 --intervals 10` with a day's publications, one run each. The restart's target is 30 s.

| `--coordinators` | `--commits` | vCPUs | Live heap | p50 | Restart after SIGKILL |
|---|---|---|---|---|---|
| 1 (1ccaf4a) | 25 million | 8 of a busy machine | 33 to 35 MB | 20 ms in the first interval, then 12 to 14 | 6.9 s |
| 3 (4a36299) | 25 million | the same | 34 to 36 MB | 13 to 23 ms, without a trend | 4.1 s |

25 million publications without roll-ups take up to 5 GB of each coordinator's disk. An idle coordinator uses 6.1 to 6.2% of a vCPU in its first minute, a quarter of it in the JIT compiler.

## Scheduler

`bin/benchmark SchedulerBenchmark --workers W --runs R` measures the scheduler thread's CPU time for a run of one task, against a scripted shard, with a dispatch after every message. It omits the network and failure detection. Three alternating JVMs each, one thread on shared cores:

| Workers | Runs in progress | 0.2.0, µs a run | Commit 84d0dc8 |
|---|---|---|---|
| 10 | 20 | 24, 29, 28 | 20, 16, 14 |
| 1,000 | 300 | 517, 578, 438 | 25, 26, 27 |
| 1,000 | 6,000 | 5,799, 4,874, 1,306 | 52, 34, 46 |

## Stores

`bin/benchmark StoreBenchmark --warm-up 30`: the client, 3 stores and 3 coordinators on 8 reserved vCPUs, with one disk that other work shared. Small blobs have 5 kB. The range of three runs each.

| Measure | 0.1.0 | 0.2.0 |
|---|---|---|
| Staging a small blob, p50 | 4.9–8.8 ms | 2.6–5.5 ms |
| 1,000 at the same instant, p50; p99 | 124–165; 183–360 ms | 44–60; 60–157 ms |
| Store CPU for each of their copies, background work included | 614–832 µs | 318–427 µs |
| A small blob beside 16 MB blobs written flat out, p99 | 70–85 ms | 31–39 ms |
| Store CPU for 3 copies of a MB | 11.5–15.2 ms | 10.9–13.2 ms |
| Slowest staging when a store is paused; killed | 307–321; 138–778 ms | 185–199; 79–83 ms |
| Slowest read when a store is paused (two runs) | 204, 305 ms | 122, 191 ms |

`bin/benchmark StoreBenchmark --streams 100 --warm-up 20 --phases stall,pause`, and `--stores 6 --warm-up 3 --phases slow_disks`: 100 small blobs a second, open-loop, on 16 vCPUs that other work saturated. Three runs each, alternating with the writer of 0.2.0.

| Measure | 0.2.0 | Current |
|---|---|---|
| Slowest staging when one disk stalls for 5 s | 5,004, 5,042, 5,075 ms | 182, 203, 327 ms |
| The same when one store is paused | 195, 197, 293 ms | 188, 193, 210 ms |
| Copies a blob when every sync on six stores takes up to 1.5 s longer | 3.15, 3.33, 3.27 | 3.00, 3.28, 3.18 |

## Stage 2 and the operators

`bin/benchmark OperatorBenchmark [REGEX]` times every bar-level operator on one thread over 8,000 synthetic keys, whose revisions arrive
1 to 60 bars late, and checks the last window against an evaluation from scratch. CPU nanoseconds for each output value: the range of three
runs with `-Xms2g -Xmx2g -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages`, on 8 reserved vCPUs of an AMD EPYC VM whose other 24 were in use.

| Expression | 0% revised | 2% | 20% | 2%, with encoding and hashing | State, MB |
|---|---|---|---|---|---|
| `x + y` | 6-7 | 6-7 | 4-8 | 17-29 | 1 |
| `ts_mean(x, 20)` | 5-9 | 6-8 | 8-11 | 20-26 | 3 |
| `ts_corr(x, y, 250)` | 23-44 | 40-106 | 114-314 | 57-124 | 61 |
| `ts_median(x, 20)` | 16-35 | 16-37 | 22-55 | 30-66 | 5 |
| `ts_median(x, 250)` | 45-116 | 49-100 | 72-161 | 60-133 | 37 |
| `ts_rank(x, 250)` | 55-143 | 53-147 | 63-209 | 99-164 | 17 |
| `panel_forecast(x, [y, y * y], 250)` | 17-33 | 359-415 | 376-468 | 374-516 | 51 |
| `cs_rank(x)` | 10-16 | 10-16 | 10-15 | 26-33 | 1 |
| `ts_mean(ts_median(x, 20), 20)` | 24-48 | 53-103 | 340-698 | 67-133 | 8 |
| `ts_mean(cs_rank(ts_sum(x, 20)), 20)` | 14-29 | 83-170 | 230-503 | 103-207 | 9 |
| `examples/factors.flow` | 12-15 | 16-21 | 22-40 | 22-38 | 220 |

At 2% revisions and with encoding, the factor library gives 39, 42 and 43 million values a second and core on an idle machine, against a target of 30.
The runs above gave 30, **26** and 46 million. `panel_forecast` sums every revised bar again.

`bin/benchmark LanguageBenchmark JAR`, medians of three runs: a small flow compiles in 0.08-0.10 ms, one with a plug-in in 0.5 ms, and the factor library in 4 ms.
A value costs 0.2 µs in a cross-sectional plug-in, 1.7-1.8 µs in a plug-in over 20 bars, and 2.9-5.0 µs in a model of 200 trees.

`DeskFlowBenchmark` and `EvaluatorBenchmark` time stage 2 of the desk's flows and of the main job without a cluster.

## Segments and stage 1

`bin/benchmark BarBlockBenchmark SHAPE AGGREGATES` at 12c0cd0: one thread, segments in memory, 8,000 keys, one key checked against the reference evaluator. Seconds for the first run, and the range of the next five. Four of these benchmarks ran at once on 8 vCPUs of a busy machine. VWAP and RANGE are the aggregates of the `intraday` and `daily` flows.

| Shape | Rows | Aggregates | First | Warm | Writer, million rows/s | Bytes a row |
|---|---|---|---|---|---|---|
| INTRADAY | 100M | VWAP | 2.3 | 0.81–2.1 | 7.8 | 17.9 |
| INTRADAY | 100M | PREVIOUS | 4.0 | 3.7–5.2 | | |
| DAILY | 100M | RANGE | 1.2 | 0.63–1.4 | 8.3 | 18.9 |
| DAILY | 100M | LATEST (400d) | 1.1 | 0.87–1.1 | | |
| REVISED (20%) | 100M | VWAP | 3.9 | 3.2–4.4 | 5.3 | 23.8 |
| END_OF_DAY | 10M | RANGE | 2.0 | 0.78–1.5 | 5.7 | 19.9 |
| SPARSE | 20M | VWAP | 1.9 | 1.2–2.8 | 6.9 | 18.7 |

## Release 0.5.0 beside 0.4.0

Release 0.4.0 and commit b354999b, which has most fixes of 0.5.0 but not the hashes of feed batches, alternated three times on an idle machine of 32 vCPUs. The commands were `benchmarks/main_job.py --rounds 3 --warm-ups 4` and `LiveBenchmark --phases steady --warm-up 15 --seconds 20`. Only the ranges of the append do not overlap.

| Measure | 0.4.0 | b354999b |
|---|---|---|
| `intraday` without cached bars | 0.49 to 0.55 s | 0.38 to 0.58 s |
| `daily` without cached bars | 0.20 to 0.24 s | 0.23 to 0.27 s |
| Import of 100 million rows | 12.9 to 18.8 s | 15.2 to 21.5 s |
| One stream's lag: p50; the worst of 20 windows | 27 to 32; 36 to 49 ms | 29 to 33; 43 to 59 ms |
| A feed's append, p50 | 21.5 to 23.6 ms | 24.1 to 25.7 ms |

`ApiBenchmark 100 10 7` compared 0.4.0 with the later commit 4123c8af in the same way. These are the ranges of its three medians, for 1,000 rows.

| Operation, through Java; Python | 0.4.0 | 4123c8af |
|---|---|---|
| Submit a run and wait for it | 56 to 69; 28 to 31 ms | 70 to 72; 36 to 40 ms |
| Import | 34 to 40; 56 to 66 ms | 38 to 48; 70 to 77 ms |
| Feed | 47 to 48; 38 to 45 ms | 51 to 55; 43 to 67 ms |

## The whole desk in release 0.4.0

**One machine of 32 vCPUs misses every latency target under the whole load.** It is saturated, so the long classes fall behind.

A trial of the default length needs 120 GB of disk, and this machine had 65 GB, with 125 GB of memory. So the three trials used `--warm-up 60 --seconds 50 --drain 20 --no-check` with the seeds 1 to 3, each on a new cluster with 4 workers, 4 stores and 2 gateways. All faults and the burst then fall within 50 s. A run is unread if it had not been read 20 s after the end. The first trial gave no report within 245 s, while other virtual machines took about a fifth of the host's CPU time.

| Measure | Target | Second trial | Third trial |
|---|---|---|---|
| Interactive p50; p99 | 0.15; 0.75 s | **1.8; 17 s** | **1.3; 7.8 s** |
| Its p50 over 1 year; 5 years | | 1.1; 2.2 s | 1.1; 1.8 s |
| Sweep | 8 s | **unread** | **52 s** |
| Minute p50; slowest | p99 1.5 s | 7.1 s; **unread** | 3.7; **15 s** |
| Slowest risk run | 4 s | **unread** | **41 s** |
| Unread, of 150 interactive, 10 risk, 25 minute and 3 large runs | 0 | **0, 6, 8, 3** | **0, 0, 0, 2** |
| Live lag before the burst: p50; p99 | p99 0.25 s | 0.96; **5.6 s** | 0.40; **2.6 s** |
| From the burst's end until the lag is under 0.25 s | 5 s | **16 s** | **14 s** |
| Failed streams | 0 | 0 | 0 |
| The workers' memory, which follows the machine's | 64 GB in all | **77 GB** | **83 GB** |

Release 0.3.0 left 151 of 180 interactive runs unread in a trial of 60 s.
