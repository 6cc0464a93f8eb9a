# The desk's tail on 32 vCPUs

## Problem

Under the whole desk, release 0.5.0 has an interactive p99 of 10 to 22 s against a target of 0.75 s. The
[traces](wait-traces.md) showed that most of it is waiting: for a slot, a core, shared blocks and the submission's writes.

Five changes were built at the same time, and each has its own entry: the [host's budget](host-budget.md), the
[disk path](disk-path.md), the [host cache](host-cache.md), the [live path](live-path-cost.md) and the
[submission path](submission-path.md). This entry has the trials of the whole load. They cannot say what each change gained.

## Trials

`DeskBenchmark --warm-up 60 --seconds 50 --drain 20 --no-check` ran on an otherwise idle virtual machine with 32 vCPUs and
128 GiB. Times are seconds. The two commits ran on separate machines, and did not alternate. 6bdab718 has the traces
and no optimization. 3b6141d7 has the first versions of all five changes.

| commit | seed | steal | interactive p50; p99 | sweep | slowest risk; minute; large | lag p99 | slowest acknowledgement | failed or unread, of 414 |
|---|---|---|---|---|---|---|---|---|
| 6bdab718 | 101 | 8.6% | 17.2; unread | unread | all unread | 7.8 | 16.7 | 130 |
| | 102 | 1.5% | 1.9; 19.3 | unread | all unread | 5.3 | 15.9 | 41 |
| | 103 | 0% | 2.3; 12.5 | unread | all unread | 3.2 | 15.8 | 16 |
| 3b6141d7 | 101 | 5.5% | 1.6; 11.9 | 49 | unread; 22; unread | 2.6 | 4.6 | 10 |
| | 102 | 0.7% | 0.26; 2.2 | 7.3 | 14; 14; 24 | 1.1 | 2.9 | 0 |
| | 103 | 0.3% | 0.32; 2.5 | 10.7 | 20; 13; 28 | 1.9 | 2.2 | 0 |

Seed 101 was the first trial on each machine, had the most steal, and was by far the worst both times. Whether the seed, the
steal or the machine's first use of its memory and disk causes that is not known.

At 3b6141d7 the workers' collections paused them for 15 s in all in each of the two better trials, and for up to 0.4 s at a time. The
worst trial had 13 full collections.

Release 0.5.0 then alternated with 2c732671 on one machine, with the same options. The steal of 2c732671 was at most 0.1%. The
release's benchmark does not print it, but its vCPUs waited 11 to 68 s for the host in a trial, against 4 to 10 s.

| commit | seed | interactive p50; p99 | sweep | slowest risk; minute; large | lag p99 | slowest acknowledgement | failed or unread, of 414 |
|---|---|---|---|---|---|---|---|
| 8a9f46a4 | 201 | 2.6; 56 | unread | all unread | 2.2 | 12.9 | 31 |
| | 202 | 2.4; 9.2 | unread | unread; 56; unread | 2.8 | 15.0 | 17 |
| | 203 | 1.3; 10.2 | unread | unread; 40; unread | 2.2 | 9.7 | 11 |
| 2c732671 | 201 | 0.31; 1.8 | 12 | 9.6; 8.6; 21 | 0.62 | 2.4 | 0 |
| | 202 | 0.31; 1.6 | 39 | 21; 9.3; 36 | 0.54 | 1.8 | 0 |
| | 203 | 0.23; 1.7 | 22 | 12; 6.7; 27 | 0.96 | 1.4 | 0 |

The slowest 5% of its interactive runs waited 270 to 420 ms for `fsync`, 240 to 340 in `queue`, 90 to 310 for `commit` and 120 to
180 for `dispatch`, beside 210 to 230 of evaluation. So stalls of the disk and the control plane now outweigh the wait for cores.
Sweeps were slower than at 3b6141d7, with other seeds; the cause was not traced.

## Faults

A model that wrote none of the changes ran `FaultCampaign` five times. No run lost data or had a wrong value. Two violations
are open, and each was seen once, with seed 61231 and the bucket:

- At c505551b, a run with a split column published nothing for 4 minutes, at a load average of up to 185. `CorePool` leaves long
  work one core on a saturated host, which may be the cause.
- At 2c732671, a worker exited with `OutOfMemoryError` after its host cache was damaged. A flipped count in a mapped block
  may size an allocation before the change is noticed.

Seeds 61232, 61233 and 61234 had no violation. In a half-scale desk, 10 of 12 value checks passed, and those of the sweep and
the large run timed out.

## What is left, largest first

1. **CPU time.** A minute run still costs 5.4 core-seconds and a large one 48, so long runs keep the host saturated. About one
   interactive run in 75 needs 5 CPU-seconds, which alone decides the p99. Both need the staged executor, which takes a few
   keys through a whole task. A large run also repeats its warm-up in each of its six tasks.
2. **Collections.** A pause of over about 320 ms moves a healthy worker's streams to their standbys. The heaps are nearly
   full, probably because `RowPool` may take half of the unreserved memory. One memory account for each process is not built.
3. **Seconds 40 to 50 of a trial** have the slowest runs. A worker restarts, the killed store's repair begins, and a large
   run starts. These have not been separated.
4. **Compilation** is 30% of the gateways' CPU time and 37% of the coordinators' in the first 75 s. The ahead-of-time cache
   was not tried again; [two earlier trials](cold-start.md) gained little.
5. **Memory.** Nothing in the host cache expires below its limit, which is 51 GB on this machine.
6. **The result path** still copies each byte several times in a store.

## After the first fixes of 0.7.0

Three trials of `--warm-up 60 --seconds 50 --drain 20 --no-check` ran at commit 49652e0f on 32 idle vCPUs, to see whether the fixes break the desk. No run or stream failed. They did not alternate with another build, and checked no values.

| seconds | seed 801 | seed 802 | seed 803 |
|---|---|---|---|
| interactive p50; p99 | 0.17; 0.48 | 0.17; 0.52 | 0.18; 0.67 |
| sweep | 4.1 | 6.8 | 6.9 |
| slowest risk; minute; large | 3.8; 1.9; 10 | 4.0; 1.4; 15 | 4.1; 1.6; 14 |
| lag p99 | 0.37 | 0.39 | 0.17 |
| recovery after the burst | 9.3 | 12 | 9.4 |
| first window p50 | 21 | 1.9 | 2.3 |
| steal | 0.3% | 0.1% | 2.8% |

The recovery was 0 to 12 s in earlier trials, and is now never under 9 s. The first window of seed 801 was on a cold machine. Neither was investigated.

## 0.6.0 against 9a8bbeb6

The same trials, alternating, with 0.6.0 first in each pair. Steal was at most 0.1%, no run or stream failed, and no values were checked. Each cell has the seeds 811, 812 and 813.

| seconds | 0.6.0 | 9a8bbeb6 |
|---|---|---|
| interactive p50 | 0.21, 0.15, 0.18 | 0.16, 0.17, 0.18 |
| interactive p99 | 0.77, 0.76, 0.58 | 0.66, 0.60, 0.62 |
| sweep | 5.2, 2.5, 8.0 | 3.6, 2.9, 6.2 |
| slowest risk | 6.5, 3.8, 3.1 | 4.0, 3.2, 6.1 |
| slowest large | 16, 18, 11 | 16, 19, 16 |
| lag p99 | 0.25, 0.41, 0.15 | 0.43, 0.39, 0.17 |
| recovery after the burst | 11, 9.3, 12 | 0, 12, 12 |
| workers' cores | 11.9, 10.9, 12.9 | 10.6, 11.1, 12.5 |

The ranges overlap in every row. A typical submission took 26 to 28 ms instead of 20 to 23, which was not investigated.
