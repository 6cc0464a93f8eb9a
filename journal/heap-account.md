# One account for a process's heap

## Problem

Twenty places each took a fraction of `Runtime.maxMemory()`. A worker's shares came to over twice its heap, and none knew of the others.
Reusable rows could take 37% of the heap beside a pool of 60%, and gave memory back only at a check every 200 ms.

## Design

`MemoryUse` lists every share, and `ArchitectureTest` forbids any other reader of the heap's size. `HeapAccount` bounds their sum.

| option | outcome |
|---|---|
| One queue for all reservations | Not built. A scan holds pool memory while it waits for a large buffer, so a queue in order of arrival would deadlock |
| A periodic check that shrinks the caches | The earlier design. A task allocates hundreds of megabytes within one interval |
| **Each use keeps its own admission, and charges the account** | Caches shrink in eight steps, inside the call that charges. One buffer of each kind can always proceed, so no kind waits for another |

Revised cells, an aggregator's strings, a store's index and import tasks have limits in the table, but do not charge the account.

## The workers' resident memory

| change | evidence |
|---|---|
| Reusable rows keep 10% of the heap instead of 25% | Workers with 8% and 25% in one trial: 1.75 and 3.3 GB of live heap. The former allocated 0.4 GB more for rows in 35 s |
| `MinHeapFreeRatio` is 35 instead of 50 | Not measured alone |

With these and the host cache's limit, the desk's workers took 47.6 GB with shared mappings counted once (bd8bfa31, one trial). It had been 65 GB.
