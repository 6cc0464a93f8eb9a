# Users' operators and tree models

Figures are from `bin/benchmark LanguageBenchmark`: 8,000 keys, one thread, on a machine whose other cores were saturated.

## Isolating operators

An operator that hangs or exhausts memory must fail only its own run.

| option | verdict |
|---|---|
| in the worker, with counters injected into loops and allocations | not built: allocations inside allowed JDK methods escape the counters, and one `OutOfMemoryError` ends every task of the worker |
| the whole task in a child process | not built: it loses the worker's bar cache and shared live views |
| **only the calls in a child process** | chosen: a batch of calls for each bar, over a pipe |

The child limits each call by CPU time. A limit on elapsed time would fail a correct run whenever its machine is paused.

| operator | ns a value |
|---|---|
| built-in `ts_max(x, 20)` | 52 to 190 |
| plug-in over a cross-section | 97 to 324 |
| plug-in over 20 bars | 1,166 to 2,599 |

A time-series call ships all n values again at every bar, so it is far from its floor of one value each way. Keeping the history in the child would remove that, but the child would then need the engine's revision logic. That distance is left.

Bytecode is checked against an allowlist. The obvious denylist (clocks, I/O, threads) misses identity hashes through `hashCode`, `toString` and hash maps, the salted order of `Set.of`, `Integer.getInteger`, NaN payloads, and the stack depth that a `catch` or `finally` can observe. Redirecting `Math` also has to cover method references such as `Math::log`, which are bootstrap arguments and not calls.

## A model is a dataset

A registry of model versions would need its own frontier, snapshots and live delivery. As revisions of one record, versions get all of those from the existing machinery, and `predict` is `at_key(latest(...))` followed by an element-wise kernel. The price is that a model must be sealed, or live, like any input.

Categorical splits are refused. Both libraries can recode categories in their Python layers, so scoring raw codes could be silently wrong.

## Scoring

200 complete trees of depth 6 with random splits, so 1,200 splits for each value:

| design | µs a value | ns a split |
|---|---|---|
| one row at a time over node objects (commit 568c724) | 16.6 to 27.8 | 14 to 23 |
| 128 rows descend one level at a time, over flat arrays without branches | 2.6 to 4.8 | 2.1 to 4.0 |

The first design waits on a mispredicted branch and dependent loads at each split. In the second, a missing value is replaced in advance by the infinity that selects its child, and the sign bit of threshold - feature is the child's index. Its floor is 5 loads and a store for each split, about 0.7 ns.

## Files of 256 MiB

A version was one JSON string in a record. It was therefore copied into every block of bars and every live step, and each evaluator parsed it again. A 256 MiB file has about 5 million nodes, and parsing it whole would take over 1 GB of the gateway's heap. The options were compared on paper.

| where the trees go | why not, or why |
|---|---|
| In the record, in a denser text | Still about 100 MB in each block, above the size of a blob |
| In further records of the model's dataset, outside the flows' reach | Compaction and the live partitions would carry them, and merge them with the records that flows read |
| In a second dataset | It has its own frontier, grants and line in every listing |
| **In blobs that the catalog keeps under their hash** | Chosen. Repair, backup and the object store treat them like any committed blob. The cost is that an export lacks them, so models of up to 25,000 nodes stay in their record |

The readers now convert one tree at a time. On a busy machine, adding a LightGBM file of 254 MiB with 2,800 trees took 9 s, and an XGBoost file of 250 MiB with 248,000 trees took 20 s. Scoring 1,000 keys with the former took 2.1 s the first time and 0.8 s the second, and agreed with LightGBM to 6e-14.
