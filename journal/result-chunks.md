# Key tables, chunks and partial reads of results

This supersedes the key ranges of [Encoding results](result-encoding.md).

## Problem

`ResultPathBenchmark` publishes 1,260 windows of a trivial flow and reads them back. Its narrow shape has about 1,000 keys that change a little in each window (10 MB), and its wide shape 8,000 keys and 4 outputs (320 MB).

We expected hashing and copying to dominate. Keys did: comparing each window's key texts with an earlier list took 40 ms of a narrow run, and the gateway created a string for every row. One key of a result took over half as long as all keys, because a blob could only be verified whole.

**Roofline.** SHA-256 takes 0.55 to 0.7 ns a byte here. The content hash covers a row's key and value, 18 bytes or 12.6 ns. The blob is then hashed by the worker and three stores, and sent and written three times, which is about 8 ns a byte. A narrow run therefore needs about 100 ms of CPU time, and a wide one 3 s.

## Choices

| question | chosen | rejected |
|---|---|---|
| keys | codes in one table, from the engine to the Java client; a window stores runs of codes | a bitmap is smaller for a fragmented universe, but costs 1 KB a window for a selection of 20 from 8,000 |
| values | for 256 rows: a null bitmap, then a dictionary, exact fractions or raw values | a general compressor was not tried. It would cost time on random doubles, which are most results, and cannot know that a rank is a quotient |
| verifying a part | SHA-256 of the index in the publication, and a CRC-32C for each chunk in the index | SHA-256 for each chunk would be a sixth pass on each write. A whole read still verifies the blob's SHA-256 |

The denominator of a column's fractions comes from the continued fractions of its values, so the encoder needs no knowledge of the operator. A random value fails within about 12 divisions.

## Measurements

The machine has 32 vCPUs, with a load average of 15 to 80 from other work.

One thread, 1,750 of 2,500 keys in shuffled slots, best of 25, two alternating runs. The old writer's time excludes the engine's building of key texts, which is now gone.

| version | write, ns a row | bytes a row: random | ranks | flags | 90% null |
|---|---|---|---|---|---|
| key ranges | 28 to 37 | 10.9 | 10.9 | 10.9 | 10.9 |
| key table, with a loop for each run and a hash map (bc3c8b1) | 46 to 51 | 8.6 | 2.0 | 0.8 | 1.5 |
| without those branches (0cbb0b1) | 30 to 36 | the same | | | |

**Wrong guess:** that keys come in long runs. They did in the benchmark, whose slots are in key order. On the desk's data a run has one or two keys, and the first version was slower than the one that it replaced. The writer is now at 2.5 times its hashing bound, with no other part above a sixth of its time.

Medians in ms through a cluster. These versions were not alternated, and the load was higher afterwards.

| read | narrow, before | after | wide, before | after | from |
|---|---|---|---|---|---|
| one key | 62 | 16 | 450 | 56 | chunks |
| one window | 13 | 6 | 12 | 9 | chunks |
| content hashes | 17 | 7 | 241 | 41 | the index |
| windows in Java | 122 | 49 | 1,731 | 508 | the `packed` encoding |
| all rows as Arrow | 69 | 65 | 678 | 646 | |

Sending one Arrow batch while filling the next, together with the branch-free keys, then took the narrow download from 82 and 75 ms to 66 and 60, alternately. A wide run's workers and stores spent 5.3 s outside the compiler, 1.8 times the roofline.

## No gain, or not tried

- Regions of 16 MB or transparent huge pages in the stores, whose 4 MB arrays are humongous: a wide run's stores took 2.7 to over 5 s with or without them.
- An Arrow row has 36 bytes for an 8-byte value, and half of a download's CPU time is the socket write. Dictionary keys would change the types that users receive, and compressed buffers need a codec that some Arrow readers lack. This download is now the largest part of the path for a five-year run.
