# Keeping long runs from short ones

## Problem

At 672d1144 the daily classes alone had an interactive p50 of 0.37 s, and the streams alone a lag p99 of 0.13 s. All classes
together collapsed on 32 quiet vCPUs: interactive p50 was over 53 s, lag p50 was 21 s, and no minute or large run ended. The
workers used only 21 cores, so the cause was waiting and not CPU time.

## What was wrong

Reading the code gave four suspects:

1. A run's estimate left out its buckets. A minute flow looked shorter than a daily one, and took the slots that are
   kept for short runs. It held them for seconds while it waited.
2. The memory pool served scans and columns strictly before tasks, so a stream of cold buckets starved every task.
3. Buckets held all permits for columns, and pinned so many blocks that no task could read ahead.
4. A retry of a large run computed its buckets again, as urgent work at the streams' thread priority.

I expected these to be the whole cause, and was wrong. With all four fixed, `runs show` of a slow run said 23 ms inputs, 60 ms
evaluation and 4,208 ms staging. Each worker had written 8 GB of blocks to its disk cache in a minute, more than a store, and the
stores' syncs waited behind those pages. The rule "save a block if that costs less than computing it" counted the worker's own
time, but not the disk that it shares.

## Figures

`DeskBenchmark --instruments 4000 --classes interactive,sweep,risk,minute,large --faults none --warm-up 25 --seconds 30` on four
workers with 8 slots and 4,000 MiB. Each row is one trial. Other work kept the machine's load average at 55 to 100 and used the
same disk, so only the last step's size is clear.

| build | interactive p50, p99 | sweep | minute p50, max | large max | written by a worker |
|---|---|---|---|---|---|
| 0a4c2779 | 3.5, 9.6 s | 29 s | 6.5, 12.5 s | 18 s | |
| own queues, memory and slots for long runs | 2.5, 15.3 s | 26 s | 6.2, 24.4 s | 19 s | 7.3 to 8.0 GB |
| and block writes at 10 MB/s (dc451693) | 0.30, 1.9 s | 5.8 s | 1.0, 2.0 s | 8.3 s | 2.4 to 2.5 GB |

The rate limit was not measured without the queues. It has a cost: a block that is evicted before its turn is computed again.

With 250 streams, 75,000 events/s, a kill and a pause, two more causes appeared, and a09e9948 changed both:

- A stream without a ready standby waited for its lease to expire, because rebuilding a lookback used to take longer than
  that. It now takes about a second, so the stream moves after 2 s. The worst lag during the pause fell from 7.8 to 4.1 s.
- The scheduler counted a task's wait for cold blocks as work, and scaled estimates by a cold JVM's speed. Five-year interactive
  runs thus became long, and waited up to 8 s for a slot. Counting neither did not measurably help: the same runs took 10 to 12 s
  in the first minute of a cold cluster, before and after.

Huge pages for `malloc` (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) were meant to save the page faults of new blocks, which were 10 to
32% of a minute run's CPU time. The one trial was far worse (interactive p50 6.7 s against 0.31 s), with other work on the machine,
so it was not kept.

## Cores, memory and the cold start

After [bucket-blocks](bucket-blocks.md) and the [cheaper large runs](panels-and-dense-revisions.md), the whole load still collapsed from
cold. Each row is one trial of `DeskBenchmark` with all classes on a new 32-vCPU machine with 125 GB. "Waited" is the time that its vCPUs
waited for the host. Every commit also has other changes, so no row shows what one change gained by itself.

| commit | warm-up and faults | waited | outcome |
|---|---|---|---|
| cb31941a, 4,000 MiB heaps | 40 s, all | 65 s | interactive p50 47 s, 73 of 150 unread; 297 streams without a window |
| dc75bcad | none, none | 42 s | nothing unread; interactive p50 32 s in the first 10 s, 2.3 s after 60 s and 0.4 to 1.1 s after 80 s |
| 4b2ae369, 4,500 MiB heaps with 1,500 MiB young | 60 s, workers | 662 s | 81 of 150 unread |
| 6c0b05e0 | 60 s, workers | 2,771 s | 113 of 150 unread |
| 4f7533a2, three trials | 60 s, all | 1,725, 270 and 56 s | no report within 245 s; p50 1.8 s; p50 1.3 s |

What the trials showed:

- **The first 30 s are spent in the kernel,** on 10 to 16 cores, while the workers touch 50 GB for the first time. Page faults are the likely cause: they were 8 to 28% of local profiles.
- **Thread priorities are not enough.** A worker had about 60 runnable research threads, and a safepoint waited 30 ms on average for them. With the
  kernel's automatic groups, priorities also rank only the threads of one process. `CorePool` (d679e901) now bounds the threads of long runs.
- **Young collections stopped each worker for a fifth of the time** in the third trial, 100 ms each. I think that they copy the new rows of long evaluators,
  so the row pool may now use unreserved heap (50be811f).
- **One share of memory for all long work** let a large task keep every bucket waiting, and each wait made that task drop its evaluator.
  Blocks and tasks now count separately (2a8e6ba0). That in turn let long runs fill the pool of a worker with streams, so short runs keep a part
  beyond it (73903687).
- **A long run's retry queued behind the rest of its run** and missed its deadline. It now has its own queues (73903687).

**A wrong guess:** 73903687 took cores from long runs, down to one, whenever their threads got under 80% of the CPU time. When other
machines caused the shortage, fewer threads did not end it: a sweep was unfinished after 42 s with 5.6 cores busy. The floor is now half the slots (a3c88f11).

Left: streams and research share a heap, so research's collections delay windows. Separate processes for streams were not tried.
