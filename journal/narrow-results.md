# Results in 7.2 bytes a row

## Problem

[The disk's slow mode](disk-window.md) writes 470 MB/s, and three copies of the desk's results take 270 of them. A typical row is one float64 without a short form, and its key list cost another 0.55 bytes, because a universe has runs of one or two keys.

## Choices

- **Values.** The mantissas are random, but a chunk's exponents span few values. With 3 bits for the exponent a value has exactly 7 bytes, so one unaligned load decodes it. About 2% of normal values need 2 bytes more.
- **Keys.** A window stores the bounds that differ from the previous window's. The index is always read whole, so partial reads are unaffected.

## Measurements

One thread's CPU time for 1,260 windows of about 3,000 of 8,000 keys, of which 10 change in each window, with normal values. Each cell has three alternating runs, each the best of 14, on a busy machine, in ns a row.

| version | bytes a row | hashing and encoding | the gateway's decoding and packing | the Java client's expansion |
|---|---|---|---|---|
| 2 | 8.55 | 25.3, 25.4, 24.1 | 6.0, 6.0, 5.4 | 7.3, 7.7, 7.1 |
| 3, first layout (e6a8d971), beside other runs of version 2 | 7.22 | 27.5, 28.7, 27.5 against 21.3, 24.1, 27.3 | 7.9, 10.0, 8.8 against 4.3, 5.7, 5.8 | |
| 3 | 7.19 | 29.1, 25.5, 25.7 | 7.6, 6.2, 6.5 | 5.4, 5.9, 5.0 |

The 16% fewer bytes also save their four hashes and their copies, about 8 ns a row by [the earlier profile](result-path.md).

**Wrong guess:** that a rare escape costs nothing. The first layout read it inside the loop, from the buffer, and decoding took 5 ns a value. The escapes now have their indexes, and patch the result of a loop without branches. No release wrote the first layout.

## Downloads

The client's gain is from another change (7544bd20): it copies the stretches of keys that the previous window had, instead of gathering each key. That commit also sends a packed frame while the next is encoded, since the socket was half of
the gateway's 16 ms. Under the whole desk, the middle half's download took 40 ms both before and after, on a new machine, with version 3's first layout. **So no gain is established there.**

## What is left

- Encoding is still 25 ns a row, of which the two hashes that define a window are 10. Gathering the keys for their hash takes 4, and finding their runs 5. Both could use the previous window's.
- A five-year result's download takes 50 to 70 ms, which is 15 to 20 ns a row, although neither end needs more than 9. The rest is the socket, the waits for cores, and about 10 ms before the first byte.
