# The CPU time of a result's bytes

This supersedes "The result path" and `RecentBlobs` in [The disk path](disk-path.md).

## Problem

Publishing and downloading a megabyte cost 16 to 30 ms of CPU time in release 0.5.0, against an estimated floor of 3. A store read each blob into a new array, and
then checksummed it, hashed it and copied it twice. The array was larger than half a G1 region, and the heap grew and shrank for it.

All figures are from a virtual machine whose other cores were saturated, and whose steal was up to 35%. Probes in C gave its rates:

| work | CPU ms a MB |
|---|---|
| SHA-256 | 0.59 |
| first touch of new memory: small pages; huge pages; memory that was touched before | 1.4; 2.3; 0.05 |
| TCP over loopback, both ends, in bursts of 2 MiB | 1.2 to 1.3 |
| the same with a send buffer of 256 KiB; with Reno; in writes of 512 KiB | 1.1 to 1.4; 0.9 to 1.2; 1.0 to 1.2 |
| a Unix socket | 0.9 to 1.1 |

**Wrong guess:** that a transfer costs 0.36 ms, as it does in a steady stream. In bursts the kernel's new pages are cold, and zeroing them is a third of the sender's time. Five transfers
then cost more than the seven hashes, and no socket option changes that.

## Changes

| change | its own effect |
|---|---|
| A store receives into pooled native pages, and hashes, writes and serves from them (9be263c6) | In a profile, a copy then costs 1.3 ms a MB. One pair of trials in a row, for which the noise was larger than the change: stores took 1,610 and 1,425 ms for a risk run, while the unchanged coordinators rose from 410 to 675. **No gain is established** |
| The writer sends no hash of its own. It takes the stores' SHA-256s if they agree and their CRC-32Cs, from the same pass, equal its own (9be263c6) | one hash of seven, 0.59 ms a MB; not timed alone |
| Payloads between a host's nodes pass through the sender's memory file, once for all three stores (800c7840) | Two clusters at once on the same cores, two risk runs with about 330 MB: the workers' sending fell from 669 to 196 ms, the stores from 2,512 to 2,282 and the gateway from 863 to 813. That is 2.3 ms a MB. An interactive run's total fell by less than the noise |
| A key table is built once, not for each window (800c7840) | one thread: encoding 27.1 to 21.7 ns a row |
| Only the best-ranked holder keeps a result in memory, and readers ask it first (a1d47c89) | three times as many results fit; not timed |
| A download reads its run, its definition and the access rules at once (a1d47c89) | two of four round trips to the coordinators in series; not timed |
| Packing decodes into reused arrays (80cf08dc) | zeroing new ones was a tenth of the sending thread's profile; not timed alone |
| A gateway fetches an awaited run's first four blobs when the run succeeds (80cf08dc) | Two clusters at once, three batches of 40 to 50 interactive runs: mean downloads of 41.0, 28.1 and 24.1 ms became 37.2, 24.5 and 21.1. The CPU time is the same |

The memory file has no name, so a killed node leaves nothing behind. The receiver copies with `pread` instead of mapping it, because a mapping's lifetime would have to outlast every reader, and the
copy was only 0.2 ms a MB. A paused receiver can read pages that the sender has reused after closing the connection, so each payload has a checksum.

## No gain, or not built

| option | outcome |
|---|---|
| One word instead of two for each short key | 19.8 and 22.1 ns a row became 19.6 and 19.9, alternately. Dropped |
| Stores that hash while they receive | Saves a copy of 0.1 ms a MB, but the write would wait for the hash |
| Verifying a whole download by its index and the chunks' CRC-32Cs | Saves one hash, and weakens a promise |
| Sending blobs to the client as they are | The client already needs 5.8 ns a row and the gateway 3.8, so it would move work to the slower side |
| Staging a slice's parts before the earlier slices end | A typical run has one part for each slice, so only smaller parts would overlap, and each costs about 2 ms in each store |

## What is left

By the profiles, a megabyte with its download now costs about 9 ms: 3.5 for six hashes, 1.5 for keys and encoding, 2.7 for copies between processes and to the disk, and the rest in the
gateway's decoding and socket. The hashes alone exceed the floor of 3, which assumed one. They are the window's values and keys, which define its identity, each store's, and the reader's.

- A blob also costs each store about 2 ms in wake-ups and cold code, whatever its size. An interactive run has about seven.
- A typical download takes 20 to 40 ms. The gateway's sending thread and the client's expansion to Arrow are about equally slow, so both would have to become parallel.
- A result that has left memory is read through the page cache, on the connection's writer thread. Repair still reads each blob into an array.

`DeskCostBenchmark` gives a run's CPU time. On a noisy machine, run the two builds at the same time on the same cores: unchanged roles then agree within about 5%.
