# Threads inside a task

## Problem

A run had a lease for each core that it used. Each of an interactive run's 8 tasks was granted, planned its blocks, merged their key
tables, and staged and committed by itself. A minute run computed its lookback in 16 buckets, encoded them as columns and read those in 15 tasks. A large run had
6 tasks, and a third of its cells were their warm-ups.

## Options

| Option | Outcome |
|---|---|
| A slice is a small task without a lease, with its own blocks and memory | Not built. It saves only the control plane, and slices that wait for memory while others hold finished results can deadlock |
| **One load and one reservation, and a source with its own keys for each slice** | Chosen. The [staged executor](staged-executor.md) uses the same threads for its tiles |
| The nodes of one step on several threads | Not built. A step takes 0.1 to 4 ms, and waking an idle vCPU about 0.3 ms on this machine |
| A thread that takes half of a slow slice | Not built. The estimates of the slowest runs were mostly within a factor of two, apart from their columns |
| For a large run, first releases computed ahead of the panel on other threads | Not built. It would repeat 8% of the work as warm-up and move 10 GB between cores. Three slices repeat 25%, and needed only a right estimate |

A task holds a slot for each thread. Without that, several tasks of 8 threads could go to one small worker while others are idle.

The old estimate of a warm-up was a tenth of the longest lookback at the cost of all nodes, plus half of the first releases' steps. For the large class it was 40% too
low, and for minute flows it ignored which nodes have the lookback. It now follows each node's history.

The worker, not the gateway, chooses between stages and buckets, because only it knows its host's memory. The gateway expects stages. If the worker then uses buckets, the run is one
task that waits for them, which is no worse than before. I had meant to delete the buckets. They stay for verifications, streams, states, small hosts and clusters of
many hosts, where a byte between hosts costs about 5 ns.

## Ids of keys

A source merged the key tables of its blocks and decoded the strings, 3 ms in each task. `KeySpace` numbers the keys once for the process, so a source takes bitmaps.
Creating sources fell from 4.3% of the workers' samples in interactive runs to 1.4%, and is 3.5% of a sweep member.

## Reading rows is bound by memory

Reading is 15% of an interactive run in the workers, and was 34% of a sweep member. A row of 7,000 keys from a mapped file took, in microseconds on a loaded machine:

| selected keys | gather | copy, then gather | vector compression in place |
|---:|---:|---:|---:|
| 200 | 2.2 | 5.6 | 5.2 |
| 700 | 6.8 | 6.6 | 5.3 |
| 2,500 | 6.9 | 7.8 | 6.5 |

So a narrow source pays for the whole row, and only fewer bytes help: see [packed blocks](packed-blocks.md). Sparse rows were the exception, and are now expanded with vectors.

## Sharing later

A run that makes a signal shared waits for its column over all keys. I tried to share only once the earlier flows had spent twice the column's cost, with `DeskFlowBenchmark --runs 300 --task-windows 160` and both
policies running at once. The table has core-seconds. The rule for seed 1 applied to all columns, and that for the others to those of over 0.1 s.

| seed | mean, before; after | slowest | MiB of blocks |
|---|---|---|---|
| 1 | 0.257; 0.251 | 1.9; 1.4 | 3,012; 1,799 |
| 2 | 0.338; 0.367 | 2.9; 5.0 | 3,006; 1,929 |
| 3 | 0.338; 0.326 | 4.5; 2.9 | 2,570; 1,703 |

Only the memory gains, so the policy is unchanged. Five times the cost raised the mean to 0.356 for seed 1.

## Measurements

`DeskCostBenchmark --sharing steady` gives the core-seconds of all nodes for a run. Release 0.5.0 and a89d44d5 ran at the same time on the same 16 vCPUs, each with two workers and three stores, and with the same
seeds. The machine's load average was about 100, which roughly doubles CPU times. The newer commit has every change of the release, so the table does not show what threads gain.

| class | 0.5.0 | a89d44d5 | target |
|---|---|---|---|
| interactive, four trials of 40 to 60 runs | 1.11, 1.02, 1.12, 0.96 | 1.03, 0.96, 0.99, 0.80 | 0.30 |
| risk, two trials of 6 runs | 11.9, 11.8 | 8.1, 8.6 | 2.2 |
| sweep member, one trial | void | 0.22 | 0.10 |

The two clusters then filled the disk. That voided a third risk trial and the release's sweep, and may have affected the other sweep.

Single trials of each step, not alternated, so that differences under 20% are not established:

| step | before | after |
|---|---|---|
| key ids and threads: an interactive run | 0.89 | 0.89 |
| the same: its coordinators; its stores, with the warm-up runs | 0.125; 0.128 | 0.113; 0.118 |
| the same: a sweep member | 0.46 | 0.42 |
| stages instead of buckets: a minute run over 47 sessions of data | 5.4, on another machine | 5.0, then 3.7 |

So **threads did not measurably lower an interactive run's CPU time,** against my estimate of 15%. Two thirds of the workers' time is the evaluator, which they do not change. A run has 1.2 to 1.4 tasks instead of 8.
No CPU time of a large run was measured in a cluster after its warm-ups fell from six to three and its stages were turned off.

In the whole desk on 32 vCPUs, the slowest large run took 60, 20 and 30 s before that and 10, 16 and 15 s after it, and the slowest minute run 7, 1.5 and 10.6 s against 2.0, 2.2 and 6.5.
Those commits also differ in the pool of cores and in the stages.

## What is left

- A sweep's members were later [joined](joint-sweeps.md).
- **Slices repeat their warm-ups,** and the row graph has no other parallelism. The slowest interactive flows restate a cross-section under a lookback, which stages do not help.
- **A later slice's part is staged only after the earlier slices have ended,** because a lease commits its blobs in order.
- **A lost worker costs a minute run all its work,** since it is one task that commits after its stage.
- Each worker still compiles a flow again (8 ms for a run of 8 tasks before), and a gateway still reads segments for a first submission.
