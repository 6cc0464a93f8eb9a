# JVM options of the nodes

## The workers' collector

With the parallel collector, collection was 16% of a worker's profile, nearly half of it page faults.
Bar blocks and result parts are arrays of megabytes that survive a young collection, so it copied them.

CPU-seconds of both workers for an `intraday` run without cached bars: the mean of 6 runs, at a load
average of 40 to 70.

| options | user | system |
|---|---|---|
| parallel (52af5cd) | 5.2 | 0.77 |
| parallel, huge pages | 5.0 | 1.24 |
| parallel, huge pages, full heap from the start | 5.1 | 0.31 |
| G1, huge pages, a heap that grows early and never shrinks (chosen) | 4.6 | 0.29 |
| G1, huge pages, full heap from the start | 5.1 | 0.28 |

Only the system times differ by more than the noise. A small initial heap keeps a worker small until it
has work; afterwards it keeps its memory. Workers with a share of 2 cores or fewer use the serial
collector.

| worker that has had no task | resident | proportional | CPU |
|---|---|---|---|
| serial, after 60 s | 95 MB | 67 MB | 0.7% to 0.9% of a core |
| G1, just after its start | 112 to 116 MB | 85 to 89 MB | not measured |

## Compilers and carriers

A tiny run cost the coordinators over 100 CPU-ms, with a flat profile: a fifth was compilation, and
a fifth thread wake-ups. Code that runs once a request stays interpreted for 200 requests.

Median milliseconds at f10caf8 on 8 cores of a quiet machine, one cluster start for each row. `daily`
was timed twice: early, and after the `intraday` runs. Polars took 1,611 and 810. Answers were not
compared in this experiment.

| variant | `intraday` | shared | `daily` | shared | tiny run | coordinators' CPU a tiny run |
|---|---|---|---|---|---|---|
| as committed: C1 only in coordinators | 628 | 420 | 385, 366 | 120, 190 | 28 | 38 |
| C2 in coordinators | 577 | 303 | 369, 273 | 143, 88 | 25 | 47 |
| 2 slots instead of 4 | 515 | 272 | 310, 243 | 109, 83 | 26 | 36 |
| 3 carriers and huge pages in all nodes | 538 | 279 | 333, 266 | 111, 96 | 20 | 25 |
| C1 after 10 calls; workers' full heap from the start | 539 | 271 | 300, 237 | 100, 107 | 19 | 28 |

The first row ran first, and its stores' system time was up to five times the others', probably from
the VM's first touch of its page cache. So it is not a fair control.

Adopted: early C1 everywhere, and C1 only with 3 carriers for coordinators on one machine of at most 8
cores. C2's own 14 ms a tiny run ends with the warm-up, so larger deployments keep it. Few carriers are
unsafe for the other roles: see [shared-bar-blocks](shared-bar-blocks.md).

## Thread priorities

Under the desk's load, streams waited for the CPU behind batch tasks. Batch threads ran at nice 10 from
a236770, and at nice 5 from ee161ac, because a starved thread can delay a safepoint for the whole JVM.
Neither the gain nor that risk was measured by itself.
