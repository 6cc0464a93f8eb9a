# The import pipeline

## Problem
Stage 1 wants segments of about a million rows that are disjoint in event time, and the rule on repeats needs all rows of one (key, event time) in one place. Files come in any order and may be far larger than memory. The target is 10M rows/s from Parquet on 8 cores with 3 copies, which leaves 800 ns of CPU a row for the whole cluster.

## Options
| Option | Outcome |
|---|---|
| One segment for each chunk, in file order | Not built. One pass, but 2% late rows make every segment span hours, shuffled input makes each span everything, and repeats cannot be checked locally |
| Choose ranges from Parquet statistics, then scatter | Not built. Text has no statistics, and a skewed range overflows memory |
| Use segments as the spill format | Not built. They are sorted by key first, so slicing by time costs a search for each key, run and partition |
| Sorted runs and a k-way merge | Not built. The segment writer sorts anyway, so the merge's order is wasted |
| **Sorted runs, sliced by time** | Chosen. Each chunk is sorted by event time, bit-packed and spilled. A partition is one contiguous slice of each run, so every row is written and read once and partitions are independent tasks |

The client uploads the raw file and the gateway parses it, so Java, Python and `curl` share one importer. The price is that a Parquet file must arrive whole before its footer can be read.

Rows carry no line numbers. When a partition finds a repeat, the two rows are located by reading their files again.

Imports without record ids commit optimistically, naming the row count that they checked. After a conflict they commit again if the new rows lie outside their event times, and otherwise start over from the uploaded files.

## Changes
All timings shared the host with other builds and clusters (load 20 to 60 on 32 vCPUs), and equal runs differed by up to 2x. So single changes are given as shares of the gateway's profile, not as seconds.

| Change | Before | After |
|---|---|---|
| fastutil's pair sort (5f2bb9b) replaced by an LSD radix sort over the time range (09ff33d) | 20% of samples | 5% |
| Exact quantiles by bisection over all runs (09ff33d) replaced by a sample (d268a3c) | 7% of samples, on one thread with the others idle | One sort of 2,048 samples a partition |
| A fixed 3 GB heap with huge pages | 16.8 s, 21.7 s and 22.5 s warm | 17.3 s: no clear gain, not adopted |

Wrong guess: `dd` wrote 0.3 GB/s buffered and 1.8 GB/s with `O_DIRECT`, so direct writes in the stores looked like the largest gain. Measured in the store they were slower (193-230 ms against 118-150 ms for 56 blobs). Buffered writes are slow only when this VM touches a page for the first time, which also slows the first import of a benchmark.

## Distance left
A warm import of 100M rows takes 18 to 21 s and 105 to 121 CPU seconds, against a budget of 80. The gateway's 80 to 93 are spread thinly: segment writing 30%, spill runs 18%, Parquet keys 12%, gathering partitions 10%. The upload, about 3 s, overlaps with no decoding. Reaching 10 s needs a path that skips the spill for nearly sorted input, and sending the Parquet footer first. Neither was tried here; [import speed](import-speed.md) continues.

## Bad input
- The CSV parser reads an unclosed quote as one field up to the end of the file. In a last string column that dropped the remaining rows silently. The reader appends a marker row and requires it.
- Inferring "string" from any non-number would turn a price column with one typo, or with decimal commas, into text silently. A column that mostly resembles numbers is numeric, and the odd cell is an error.
- 162 generated variants of three sample files found one silent misread that mattered: numbers in JSON strings became text. They also showed that Python's `NaN` was rejected.
- Flipping single bytes of Arrow files found three unchecked heap allocations. With `ExitOnOutOfMemoryError` and a client that fails over, one file would have ended every gateway. The same test made the Parquet reader spin on zero-length reads. The first guess was a lost wake-up, and a timeout was written; 80 s of CPU time in a 74 s test showed that it would have left a thread spinning. The reader now refuses the zero-length read.
