# One cache for a host's workers

## Problem

Each of a host's four workers kept its own copy of every block that it read, and got it over TCP from a worker on the same machine. A
bucket's bars were cut from the blocks of all keys, and cached a second time. On the whole desk the workers took 80 to 85 GB, and a killed worker lost its blocks.
Their segments and blocks also left 7.5 to 9.4 GB of files on the disk that the stores sync, and dirty pages reached 7 GB.
In a profile of cold minute runs, slicing was 10% of the workers' CPU time, copying blocks into memory 6%, and receiving them and segments 3%.

## Where the files are

The costs for each GB of files of 8 MiB, in a C program on this virtual machine:

| | write | first read through a mapping | unmap and delete |
|---|---|---|---|
| anonymous memory, as before | 630 to 730 ms, in each worker | | |
| `/dev/shm` | 480 to 490 ms, once | 55 ms in each worker | 170 ms |
| the disk's page cache | 300 ms, once | 15 ms | 50 ms |

| Option | Outcome |
|---|---|
| The page cache of the disk | Not built. It is the cheapest, but 13 GB of minute bars would be written back beside the stores' syncs |
| Paced direct writes, and then a mapping | Not built. A block's first reader would wait for the disk twice |
| `memfd` files, passed between the workers | Not built. They can be sealed and cannot leak, but they need a process that outlives all workers |
| Named files in `/dev/shm` | Chosen. Private memory and the disk remain for a host without it |

The price of names is that killed workers leave the files in memory. `cluster down` and the last worker that stops delete them, and so does any
of the user's workers once they have been abandoned for two minutes. Until then nothing frees them.

## Sharing without locks

The directory is the only shared state. Each worker lists it twice a second and evicts from it, so a paused worker blocks nobody. A file's
access time is its last use, and a pin is a lease: an access time up to 6 s in the future. I considered a table of pins and sizes in a shared mapping. A killed worker
would leave counts in it that someone must repair.

A paused worker still maps the files that others evict, so the host's memory can exceed the limit by what it had mapped. The cache therefore also follows `MemAvailable`.

Owners stay as they were, and so still spread the computations over the workers and do each once. An owner on the same host answers "ready" instead of sending the bytes.

The garbage collector unmaps a file, so no arena is closed and no thread is stopped for it. A worker asks for a concurrent collection when deleted files reach a 32nd of the limit.

A block in anonymous memory could not change under its reader, but a named file can. So a task compares its files' modification times before it stages each
part, and a column before it is cached. If a file has lost its name, another worker may have discarded it as damaged, and the reader computes its checksum.
A process of the same user that changes a file and restores its time is noticed only by workers that map the file later.

## Partitions instead of slices

| Option | Outcome |
|---|---|
| Buckets read the blocks of all keys in place | Not built. [Bucket blocks](bucket-blocks.md) measured 11 to 15 ns a cell for that gather |
| Buckets are ranges of keys | Not built. Readers of all keys would lose nothing, but all workers must agree on the bounds |
| A file for each partition | Not built. The desk would have 32,000 files, half of a process's limit of mappings |
| 16 partitions by hash within each block | Chosen, for intraday bars of at least 1,024 keys |

## Columns that wait

A column kept its permit while it waited for its inputs. It now gives it up, and four times as many may wait as compute. One that scans a bucket's own bars keeps it,
because splitting exists to bound that memory.

## Rows that no revision reaches

A bucket kept 26 sessions of every node, although no revision of the desk's data is older than five. Its blocks tell the oldest revision's age, so a node now reuses older rows, and
a reduction's old blocks pass through a short ring. A node that is read at one time of day is revised late, by an unbounded time if few sessions have that time. Rather than prove a bound, a graph
throws when it reads an expired row, and the block is computed again with all rows. With sessions of 7 and 12 bars, 490 of 3,000 random flows took that path, and all 3,000 had equal bits.

## Measurements

`DeskCostBenchmark --classes minute,large --minute-sessions 60 --sharing steady --count-factor 2` on a new cluster with four workers and one store, on 16 vCPUs
whose other 16 were saturated. That is 24 minute runs and 4 large ones. The workers' CPU-seconds are from async-profiler, over the whole trial.
Each column is one trial, and they were not alternated, so differences under 10% in a row are not established. The last column also has changes to the scheduler and the stores.

| | before | host cache | and partitions | and the later steps |
|---|---:|---:|---:|---:|
| slicing | 27.5 | 31.6 | 0 | 0 |
| copying, checking and evicting | 27.0 | 38.3 | 18.9 | 19.2 |
| transfers, also of segments and results | 24.7 | 7.5 | 6.5 | 6.6 |
| scans | 44.0 | 46.7 | 50.5 | 50.9 |
| columns | 72.2 | 75.7 | 73.4 | 66.4 |
| tasks: reading blocks | 15.0 | 19.1 | 34.6 | 20.1 |
| tasks: the rest | 153.7 | 160.8 | 145.3 | 160.5 |
| garbage collection | 10.6 | 11.5 | 11.5 | 7.6 |
| all, with 165 to 173 for compilers and the warm-up | 567 | 589 | 535 | 515 |
| a minute run of the second 12, core-seconds of all nodes | 6.08 | 6.30 | 5.88 | 5.39 |
| a large run of the second 2 | 48.9 | 50.8 | 51.5 | 48.3 |

- **The host cache alone saved no CPU time,** against my expectation. Its tens of thousands of slices made every listing of the directory slow. Its gains are memory, the disk and restarts.
- **Partitions** removed the slices, but doubled the cost of reading all keys, because each of 16 partitions wrote a few cells in every cache line of the row.
- **Joining the partitions** in a scratch row and gathering from that took most of it back. Readers of all keys still pay about a third more than before.
- **Expiring rows** saved 10% of the columns' time, where I had estimated a quarter. On one thread, five minute runs with their scans took 4 to 15% less (`DeskFlowBenchmark --class minute --minute-sessions 36`).
- **Rank codes without a cast** of null to an integer: that method was 4 to 5% of a large run's profile and left its top entries, but `DeskFlowBenchmark --class large` showed no difference (5.7 and 5.8 s).
- **The columns' permits** matter only when runs overlap, and were not measured.

On the whole desk with 32 vCPUs, the workers took 64 GB with the host cache and partitions, instead of 80 to 85. That commit had other changes too.

## Left

- The limit is still the sum of the workers' memory for blocks, 51 GB on a host of 125, and nothing expires below it.
- Workers that scan neighbouring ranges of one segment at the same moment each download it.
- A large run repeats its warm-up in each task, and three quarters of its time is ranks, the regression and other kernels.
- A paused worker's deleted files, and eviction under real memory pressure, were tested only in `HostCacheTest`.
