# One writer for all blobs

## Problem

Tasks, roll-ups, imports and feeds each chose blob ids and handled a store's restart in their own way: tasks staged again 3 times from memory, imports and compactions once from the stores, feeds twice, and roll-ups never.

A feed batch's id was (producer lease, sequence). Gateways keep no state, and a text batch is decoded against the dataset's current schema, so two attempts could stage different bytes under one id. The same cause gave `SEQUENCE_CONFLICT` for a repeated request after another producer had added a column. Repair compared ids only, so it would have counted a copy of the other bytes as a replica.

## Ids

| option | why not |
|---|---|
| a hash field in every `BlobId` | changes the pack header and every stored reference, and a writer could not send a large blob while it hashes it |
| hash bits in the part number | 64 bits must also hold the sequence, so two contents would collide too easily |
| a lease for each gateway and producer | parts commit in order, so gateways would need state, and a logged command at each change of gateway |
| **the hash in the resource name, only where a lease is shared** | chosen: no stored format changes, and a batch's id grows by 33 bytes |

`BlobWriter` now assigns all ids. Its one policy after a restart reads the blobs back and stages them again, up to 3 times. Keeping the bytes would save a read in a rare case, but an import's blobs do not fit in memory.

Stores may hold wrong copies from earlier releases. Hashing every blob with SHA-256 at each start would find them, at the cost of reading the whole disk before repair. Repair instead compares length and CRC-32C, which are in the index, and asks the group for the committed hash only when two copies differ.

## The two-copy race

`BlobStager` asked for a store's health twice in each round: to start attempts, and to decide whether to wait. A store that turned unhealthy between the two ended the write with 2 copies although a substitute was free. Asking a third time only narrowed the interval, and a deferred store that became a candidate between the two questions had the same effect. Each round now observes each store once, and `StagingPolicy` derives both answers from that observation. `BlobStagerTest` changes a store's health at each observation in turn.
