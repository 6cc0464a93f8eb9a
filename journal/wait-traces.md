# A trace of every wait

## The problem

Under the desk's load, the slowest interactive runs took 10 to 22 s, and a run reported only three sums over all its
tasks: inputs, evaluation and staging. They did not add up to the wait. Their "evaluation" was wall time, so it included
the wait for a core, and a lost attempt left no time at all. Causes could be found only by switching things off.

## The design

**A span marks only a wait.** At each span's ends the thread reads its CPU clock and `/proc/thread-self/schedstat`, so
CPU time and time in the run queue need no span, and the phases add up by construction. An unmarked wait appears as
`pause`, instead of inflating another phase. A span costs 4 to 8 µs, and a trace's start 10 to 13 µs, in a loop on a busy
machine. A task has a few spans for each load and commit, and none for a window. The effect on a whole trial was not
measured, because it is far below the noise between trials.

**The trace travels with the commit,** and stays in the attempt's event. The gateway walks back through those events on
request. The other options were not built:

| option | why not |
|---|---|
| OpenTelemetry spans | They need a collector, and have neither CPU nor run-queue time |
| JFR events | Each process has its own recording, and a killed worker's is lost |
| The gate computes the path at each commit | It would be replicated logic, which no later release could change |
| A log entry for each download | Each read would cost an fsync. The leader keeps it in memory instead |
| Histograms in heartbeats | About 10 phases of 13 buckets for each histogram, from each node every 2 s. A scrape asks the nodes instead |

The first version had one phase for a core permit and the run queue. Its first trial could not tell whether the
scheduler or the kernel had held a run for 8 s, so the permit became `throttle`.

## What it showed

These are single trials on 16 vCPUs with 4 workers, beside other work on the same disk. The mix was
`DeskBenchmark --rate-factor 0.5 --streams 250 --feed-rate 75000 --minute-sessions 26 --recorded-minutes 3 --warm-up 30 --seconds 50 --drain 40 --no-check --seed 2`.
Times are in milliseconds.

| | mix with faults | mix without faults | the class alone at its full rate, with faults |
|---|---|---|---|
| interactive p50; slowest | 593; 9,686 | 669; 11,512 | 178; 897 |
| slowest 5% | inputs 2,405, cores 2,299, queue 1,312, pause 791, evaluation 765 | submission 2,052, fsync 1,263, cores 904, queue 741, throttle 726 | inputs 316, evaluation 232, cores 64, download 62 |
| middle half | cores 146, inputs 138, evaluation 121, queue 115, download 65 | cores 266, inputs 203, evaluation 109, download 79 | evaluation 59, download 36, submission 27, inputs 23, fsync 14 |
| mean live window | 290: inputs 95, queue 84, commit 53, fsync 22 | 513: inputs 241, queue 130, commit 68, fsync 53 | 176: inputs 115, queue 12, commit 10 |
| mean feed batch; slowest acknowledgement | 16; 3,150 | 22; 5,000 | 10; 2,020 |

1. **An interactive run waited about twice as long for a core as it computed.** Threads of short tasks had 44 s of CPU time
   and 70 s in the run queue, and those of long tasks 77 and 46 s. So the threads' priorities did not protect short work.
   A likely reason is that each node has its own session, and with it its own group in the kernel's scheduler.
2. **A fault cost most when the worker returned.** `lost` was 19 ms in the mean. The three slowest runs were due 3 to 4 s
   after the killed worker's restart, and waited for inputs and cores. Without faults, those seconds had no run above 1.1 s.
3. **A sweep's submission delayed other submissions** by up to 3.6 s.
4. **Shared blocks mostly queued.** A short run's column block took 466 ms for 47 ms of CPU time.
5. **Some interactive runs were treated as long,** and were throttled for up to 2.9 s.
6. **The disk was expected to be the largest part, and was not.** The mean `fsync` was 13 ms with faults. The trial without
   faults had one stall of 4.8 s, at about the time at which the kernel flushed 7 GB of dirty pages. These trials write
   less than the whole desk does.
7. **A live window has 1 ms of CPU time.** Its largest wait is for its records to reach the aggregator.
