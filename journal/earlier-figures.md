# Figures of earlier releases

These were not measured again for release 0.6.0. The daily runs are from a build of release 0.4.0, and the coordinators and stores from release 0.3.0. All machines were AMD EPYC virtual machines, and missed targets are in bold. The first section has options of `DeskBenchmark`.

## Daily runs alone

Three trials of `--classes interactive,sweep,risk --warm-up 20 --seconds 45 --drain 12 --no-check` with the seeds 1 to 3, each on a new cluster on the same kind of machine, which had a little other work. Each had one of every fault except the burst, and no run failed.

| Measure | Target | Three trials |
|---|---|---|
| Interactive p50 | 0.15 s | **0.21, 0.18, 0.16 s** |
| Interactive p99, of 135 runs | 0.75 s | **0.96, 0.88**, 0.57 s |
| Its p50 over 1 year | | 0.14, 0.12, 0.11 s |
| Its p50 over 5 years | | 0.28, 0.24, 0.22 s |
| Its p50 during the sweep, over that at other times | 1.5 | 1.4, 1.3, **1.6** |
| Sweep | 8 s | 6.4, 3.0, 3.3 s |
| Slowest risk run | 4 s | 3.8, 3.4, 3.7 s |
| Busy vCPUs in all nodes | | 10.4, 9.2, 8.8 |

## Coordinators

Three coordinators and the client shared one disk and 32 vCPUs. Nothing is computed or stored in these benchmarks. A range covers three runs.

| Command | Measure | Target | Result |
|---|---|---|---|
| `GateCommitBenchmark --shards 8 --streams 2000 --warm-up 28 --commits 1500000 --intervals 3` | Commits a second | 110,000 | 174,000 to 223,000 |
| | Slowest commit when its leader is killed | | 240 to 271 ms |
| `GateCommitBenchmark --shards 1 --commits 600000 --intervals 3` | Commits a second | 25,000 | 40,000 to 95,000 |
| `GateCommitBenchmark --shards 8 --rate 1000 --warm-up 10 --commits 20000 --intervals 2` | p50; p99 | | 1.4 to 9.2 ms; 2.8 to 35 ms |
| `GateCommitBenchmark --shards 8 --commits 25000000 --intervals 10`, once on 8 busy vCPUs | Restart after SIGKILL; live heap | 30 s | 4.1 s; 36 MB |

## Stores

The client, 3 stores and 3 coordinators shared one disk and 8 or 16 vCPUs of a busy machine. Small blobs have 5 kB. A range covers three runs.

| Command | Measure | Result |
|---|---|---|
| `StoreBenchmark --streams 100 --warm-up 20 --phases stall,pause` | Slowest staging when one disk stalls for 5 s | 182 to 327 ms |
| | The same when one store is paused | 188 to 210 ms |
| `GarbageBenchmark --rounds 1 --blobs 1700 --blob-bytes 4000000`, on an idle machine | Reclaiming 99% of 20.5 GB of orphans (target 60 s) | 34.7 to 35.1 s |
| | Commit p99 meanwhile, over its usual value (target 2) | 1.2 to 1.3 |

## Throughput

These ran before release 0.5.0, on machines of 8 vCPUs with TLS. Each figure is one run.

| Benchmark | Cluster | Measure | Target | Result |
|---|---|---|---|---|
| `DeskThroughputBenchmark --summaries`, on each machine | 4; 32 workers | Runs a second on 32; 256 vCPUs | 85% of linear | 33.8; 238, which is 88% |
| The same in an earlier build, as one user | 16 machines | Runs a second with 1; 4 workers on each | | 102; 41 |
| `LargeHistoryBenchmark` | 32 gateways | Import of 3 billion records | 10 minutes | 63 s |
| | 16 workers | A daily flow over them, on new workers | 8 s | **19 s** |
| | | The next, with no cached bars | 15 s | 5.0 s |

The links bound the cold run: the busiest of the 16 workers downloaded 5.4 GB in the two runs, and the mean was 2.8 GB.
