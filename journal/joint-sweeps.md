# A sweep's runs in one column

## Problem

A sweep's members shared their signal as a column, but each still gathered five rows of all keys for every window, computed the returns, and built a source for each slice.
That was 85 of a member's 150 ms in the workers. The signals' columns took another 73 ms a member, with their encoding.

## Options

| Option | Outcome |
|---|---|
| The scheduler's [groups](sweep-groups.md) again | Not built. They needed their own placement, retries and cancellation |
| A worker's cache of rows with only a universe's keys | Not built. It saves only the gathers, about a tenth of a member |
| **The outputs of up to 32 runs as one column** | Chosen. Owners, polling, abandonment and the fallback after a user's error already exist for columns, and each run keeps its own lease and commit |

A run's record lists the swept values of its group, and a worker compiles those plans itself. The column's id covers only the outputs' and the checks' hashes, so a wrong list cannot change a result.
Only global outputs are joined, because a column of all keys costs more to store than the group saves.

## One graph was not enough

Times are one thread's CPU milliseconds for a member of 1,260 windows, with its share of the signal, from a copy of `DeskFlowBenchmark`. The variants alternated in one JVM, and their checksums were equal.
The load average was 100 to 160, so differences under 20% are not established.

| universe | separate runs | one graph for 20 runs | separate runs, again | common rows, then each of 20 runs |
|---:|---:|---:|---:|---:|
| 500 | 110 | 36 | 164 | 51 |
| 500 | 101 | 55 | 120 | 69 |
| 2,500 | 184 | 185 | 223 | 143 |
| 3,000 | 224 | 258 | 312 | 246 |

**Wrong guess:** that merging the plans would save the common part whatever the width. A member touches about 20 rows a step, 0.6 MB at 3,600 keys. That fits the level 2 cache alone, but not for 20 members, so the
merged graph gave back all that it saved. `JointParts` therefore stores the common nodes' rows for a block, and evaluates one member at a time over them. Reading those rows is 8% of the block, and the rest is kernels.

A common node that a member restates is not stored, since its revisions would be needed. Each member computes it again, and it counts as one use for each of them, so it can still become a shared column.

## In a cluster, it first gained nothing

Three alternating trials of `DeskCostBenchmark` at e2ee3234 gave 0.43, 0.48 and 0.33 core-seconds a member, against 0.53, 0.43 and 0.39 for release 0.5.0. A log of each computed block showed why.
A sweep's burst is short when its first runs arrive, then medium, then long, and each priority computed its own copy of a block: 24 joint blocks for 10, and 42 of a shared column for 11.
The signals' columns of separate runs had the same flaw. Besides, a few short runs started 15 s of their groups' work at the priority of interactive runs.

A load now joins a pending one of a more urgent priority, and a joint column has the priority of the whole sweep's estimate (f045faa6). The same log then had each block once.

A run holds its slot while it waits for its group. In two desks, the groups took turns in the column queue and so all ended late, while risk runs waited 2.4 to 3.9 s for a slot. A sweep's groups now go in the order of their arrival.

Release 0.5.0 and 72da8162 then ran the same four sweeps at the same time, each with two workers, on 16 shared vCPUs at a load average of up to 140. These are the core-seconds of all nodes for a member, after one sweep of warm-up.
They include the release's other changes, and the two clusters did not stay in step.

| | 1 | 2 | 3 | 4 |
|---|---:|---:|---:|---:|
| 0.5.0 | 0.38 | 0.51 | 0.54 | 0.48 |
| 72da8162 | 0.30 | 0.44 | 0.34 | 0.31 |

The gain of 1.2 to 1.6 times misses the target of 4.5. The second sweep has `ts_beta(ret, cs_mean(ret), n)`, and took 22 s against 18.

## What is left

- A member's own kernels are over half of a block, and its lease, commit and download cost about 50 ms in the other nodes. Together they exceed the target of 0.10 core-seconds at the desk's mean universe.
- A sweep that extends an earlier one computes the published runs of its groups again.
- Sweeps with a row for each key still share only columns.
