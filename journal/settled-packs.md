# Twenty million blobs in a store

## Problem

A store kept about 455 bytes of heap for each blob, and refused imports at 2.07 million without a warning. A start scanned every header and asked for every verdict again, and
the garbage collector, repair and scrubbing each held a collection of all blobs.

## Options

| option | outcome |
|---|---|
| An index in RocksDB | Not built: it needs a second sync or a scan anyway, and [one corrupt block stops it](store-layout.md) |
| Primitive arrays for all blobs, with a state byte each | Not built: it rewrites the rules for deletion and repair, on which the copies' safety rests |
| Mapped index files | Not built: 20 million blobs of 2 MB are 40,000 packs, near the kernel's limit of mappings |
| **Old packs leave the heap whole, and return before any change** | Chosen. The existing rules apply unchanged to loaded packs, and a store with under 115,000 blobs never uses the new path |

The heap keeps a hash table from 64 bits of an id's SHA-256 to an entry in an index file, in 1,024 of fastutil's maps. A new blob therefore reads no file. A pack whose hash collides stays loaded.

Background work reads one pack at a time. A pack can be loaded and rewritten while a pass is on its way, which would hide its blobs. The cursor therefore follows packs in the order in which they settled,
and ends with the loaded blobs if any pack was loaded meanwhile.

**Wrong guess:** that a pack which is selected for a rewrite can never settle, because garbage only grows. Appends dilute an open pack's garbage, and the rewriter would then have found no records to move,
and deleted it. Reading the code found that before any test did, and the rewriter now checks the count of live blobs first. No test forces that interleaving.

## Measurement

`StoreIndexBenchmark` wrote 20 million blobs of 8 bytes through the store's writer, and killed and started a store with the default heap three times. The machine's load average was about 50, and the
files were in the page cache.

| measure | result |
|---|---|
| from the start until the first read | 11.1, 9.5 and 8.8 s |
| a read of a random blob in the next seconds | p50 0.2 to 0.3 ms, p99 10 to 11 ms |
| heap in use after 50 s; `index_used_percent` | 814 MB; 86 |
| the pass of repair checks, without peers | 2 million blobs in 50 s |

The target of 10 s was missed once. The tables have since been given their size before they are filled, which was not timed. A fault campaign of 100 s (seed 7002) and a history check of 120 s (seed 7003), both with
a threshold of 0, broke no promise. Only packs that a restart had sealed could settle in them.

## With a bucket

Such a store settled nothing at first, because its queue of moves had an entry for each blob. A settled pack is now one entry, with its file's modification time, and is loaded when it is due. Loading stops while 115,000 older blobs await their moves, so an outage of the bucket does not fill the heap. The comparison is strict, because a copied directory can give all packs one time.

## What is left

- A start with a cold page cache, and a repair of 20 million blobs between real stores, were not measured.
- A store with a bucket has not been measured with millions of blobs.
- One dead blob loads its whole pack and rewrites its index. A settled blob that is retired is noticed within about two hours at this size.
