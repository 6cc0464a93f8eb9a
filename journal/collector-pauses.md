# The collectors' pauses

## Problem

Under the desk's load, workers paused for up to 400 ms and for 15 s in all. A pause of over 320 ms moves a healthy worker's streams.

All trials are `DeskBenchmark` at half the rates, with 8,000 instruments and no faults, on 16 vCPUs of a shared virtual machine. **Each worker of one trial
had other options**, so that all variants met the same load and the same steal. Times are the safepoints' of `-Xlog:safepoint`.

## Other collectors

| collector | safepoints | sum, s | of which reaching them | longest, ms | the process's CPU time, s |
|---|---|---|---|---|---|
| G1 | 83 | 5.0 | 0.6 | 258, 186, 185 | 304 |
| generational Shenandoah | 336 | 4.1 | 2.3 | 243, 199, 129 | 396 |
| ZGC | 175 | 3.6 | 2.9 | 564, 257, 122 | 316 |

That was one trial with 21% steal, and the workers did not get equal work. Shenandoah fell back to stop-the-world collections twice while its heap
grew. ZGC's own pauses were short, but it has twice the safepoints, and each waits for the slowest thread. Its heap is also shared memory, which has no huge pages
by default. **Neither removed the longest pauses**, so G1 stays.

## The cause

**Wrong guess:** that full heaps caused the long pauses. The evacuation failures took 60 ms. Every pause of over 100 ms instead had more system time than usual, and came
while the heap grew: G1 copied objects into pages that had never been used. On this virtual machine such a page fault takes 1.4 to 2.3 ms a megabyte. A worker's heap
started at 16 MB, and grew to its limit within seconds of any load, because G1 was told to spend 1% of the time on collections.

| option | outcome |
|---|---|
| `AlwaysPreTouch` with a fixed heap | Not tried. An idle cluster would take a third of the machine's memory, and a restart up to 18 CPU-seconds |
| A pause goal of 40 ms, and promotion at age 1 | 146 pauses instead of 99, and none shorter |
| A thread that maps the pages by which the heap has grown | The longest pause was 195 instead of 218 ms. Load outruns it when the heap doubles |
| **That thread, a heap that starts at a third of its limit, a young generation of an eighth, and growth only with the live data** | below |

| two workers each, steal 0% | pauses' sum, s | longest, ms |
|---|---|---|
| before | 3.2, 3.2 | 388, 483 |
| chosen | 2.3, 2.0 | 161, 175 |

Gateways shrank their heaps at each marking cycle and grew them again a second later. They, stores and coordinators now shrink only when 85% is free, and have that thread too.
A worker that may be a spare still starts with 16 MB.

At first the thread mapped the whole committed heap, as in the table. An idle worker then held a third of its heap, and a restarted one spent 4.6 CPU-seconds on it. Now the
thread starts once 96 MB have survived a collection, and maps six times what has survived.

## The heap's size

Every worker of the desk reached its heap's limit of 8 GiB within 25 s, although it then used 3 to 5 GB. G1 starts marking when the heap is nearly full, and after the marking it keeps `MinHeapFreeRatio` free. With 35%, each cycle grew the heap.

These trials had half of the desk's runs and streams on two workers and 16 vCPUs, without faults. The last two rows are the workers of one trial, which was 15 s longer.

| options | resident, GB | pauses | their sum, s | longest, ms |
|---|---|---|---|---|
| `MinHeapFreeRatio=35`, both workers | 9.3; 9.3 | 113; 113 | 3.7; 3.2 | 238; 151 |
| **`MinHeapFreeRatio=10`** | 6.8 | 176 | 3.5 | 130 |
| 15, and `MaxHeapFreeRatio=40` | 6.9, and then 5.7 | 176 | 3.3 | 71 |

The first row's sums include a heap dump's 0.15 s. A heap that shrinks was rejected, because it would grow again at a failover, into pages that are not mapped.
In four whole desks the workers then took 39 to 42 GB with their host cache, against 49 to 50.5. Pauses were 54 and 26 ms of the slowest interactive runs in two of them, as before.

A heap of 6 GiB or more also has its initial third mapped while the worker is idle, at 160 MB a second. Such a host has memory to spare, and a smaller one keeps the earlier rule. Its gain was not measured alone.

## A fixed heap

A profile of the whole desk at e7443157 still had four pauses of 85 to 128 ms in two workers, and they made up a third of the two slowest interactive runs. In them, 80 to 90% of the collector's samples were in `memcpy`,
and they copied for longer than the whole young generation needs in mapped pages. With 10% free, G1 has no spare regions, and so commits them within the pause. No thread can map those first, because a commit replaces the mapping.
Each growth also moves the young generation, which has the highest regions, so that runs allocate in new pages. One slow run had over a third of its samples in `RowPool`'s allocation.

A heap of 6 GiB or more is now committed at once. The thread maps its highest seventh, and then the lowest regions up to a ninth of the heap beyond what has survived. `G1ReservePercent=25` starts the marking early enough that garbage does not fill the heap.

These trials alternated on 4 shared vCPUs. They are of a synthetic load with a heap of 4 GiB: 280 MB/s of garbage, live rows that grow by 40 MB/s, and a task's 340 MB of rows every 2 s, for 30 s.

| | pauses | their sum, ms | longest, ms | their system time, s | marking cycles | resident, GB |
|---|---|---|---|---|---|---|
| growing | 132; 170; 135 | 1,095; 1,066; 1,346 | 96; 158; 299 | 0.85; 0.95; 1.19 | 24; 31; 25 | 2.6; 2.5; 2.6 |
| fixed, a third mapped ahead, a reserve of 20% | 43; 43 | 567; 369 | 32; 21 | 0.15; 0.07 | 6; 6 | 4.1; 4.1 |
| **fixed, a quarter mapped ahead, a reserve of 25%** | 43; 43; 43 | 478; 540; 432 | 45; 43; 39 | 0.14; 0.14; 0.13 | 6; 6; 6 | 3.7; 3.8; 3.8 |

With live data that grew to 78% of the heap, the growing heap paused for 2,012 and 1,388 ms in all, and at most for 97. The fixed one paused for 485 and 527 ms, at most for 39, and had no evacuation failure.

The cost is memory. A reserve of 35 or 40% saved none. Smaller heaps still grow, because their hosts may need the memory.

**In the whole desk, no gain in the interactive runs' pauses is established.** [One comparable pair](spare-core-slices.md#the-whole-desk) had 21 ms before and 28 after in the slowest 5%, while the slowest live window fell from 0.82 to 0.46 s.
The workers took 47, 49 and 46 GB with their host cache, against 41 before and a target of 48.

## What is left

- **Slow page faults,** in heaps under 6 GiB. In one trial on a very busy machine, two workers' heaps grew faster than their pages could be mapped. Pauses reached 1.2 s, with 0.5 s of system time and 0.03 s of user time,
  and the cluster fell behind for the whole trial. Only a heap that is mapped before the load would avoid that.
- **Saturated or stolen cores.** With 7 to 10% of CPU steal, the desk had pauses of 400 to 640 ms, of which up to 250 ms went to reaching the safepoint. Threads at nice 10 may be the cause, which is not tested with batch threads; [a later entry](late-windows.md#what-did-not-help) has a test without them.
  To test it, give half of the workers `-XX:JavaPriority1_To_OSPriority=2 -XX:JavaPriority2_To_OSPriority=1`.
- A spare's heap starts at 16 MB, so its first collections still have page faults.
- A gateway runs full collections of about 80 ms during large imports.
