# Result downloads and submission latency

Figures are from a whole cluster pinned to 8 vCPUs of a 32-vCPU machine. "Before" ran at a load
average of 69 and "after" at 47, not alternately, so only the Parquet gain is clearly beyond the
noise: CSV and JSON Lines, which did not change, serve as the control.

## Downloads

The `intraday` result has 3.3 million rows. The target is 500 MB/s of Arrow. Seconds through curl:

| Format | MB | Before | After (b37cdad) |
| --- | --- | --- | --- |
| Arrow, first three | 167 | 0.96, 0.47, 0.40 | 0.68, 0.60, 0.39 |
| Arrow, next three | 167 | 0.42, 0.46, 0.40 | 0.33, 0.33, 0.36 |
| Parquet | 81 | 3.39, 2.20, 2.56 | 0.80 to 1.02 |
| CSV | 361 | 1.63, 0.87, 0.80 | 0.78, 0.81, 0.86 |
| JSON Lines | 592 | 1.29, 0.86, 0.97 | 1.07, 0.96, 1.01 |

Parquet was the worst gap: the library takes one value at a time. Giving each column its own write
store lets the columns encode in parallel. Arrow's keys went through `setSafe` for each row, and now
fill the offset and data buffers in bulk.

Blobs are fetched and hashed ahead on other threads, so the bound is the one thread that converts and
sends. A loopback socket carries about 2 GB/s for each core, four times what Arrow reaches. Each key
is still decoded to a `String` and encoded again, and each value is copied several times; writing
Arrow buffers straight from the blob would remove both, at the price of a second path for one format.

## Into a Python frame

A script, since removed, downloaded 4 million rows, 228 MB of Arrow. I expected Python's HTTP
stack to be the limit, but it used 0.23 s of CPU and curl was hardly faster. In a profile of the
gateway's sending thread, about half the samples were in gathering and encoding keys. Since 7345050,
windows with the same keys share dictionary entries, and each is encoded once a batch.

| MB/s, median of 7, on 8 vCPUs of a saturated machine | Arrow | Polars | pandas |
| --- | --- | --- | --- |
| Before | 399; 389 | 361; 412 | 418; 441 |
| After | 431 | 404 | 413 |

Single downloads ranged from 231 to 601 MB/s, so this does not establish a gain.

## Arrow straight from the windows

A result with a value for each instrument is downloaded inside an interactive run's latency, so the
second path became worth its price. Each case has 8,000 keys, 500 windows and one output, and is read
from a raw socket on 8 exclusive vCPUs of a busy host. Medians in ms:

| Case | Release 0.1.0 | Direct buffers (b9fe30d) | Batched fetches (c9dcaa1), two runs |
| --- | --- | --- | --- |
| 134 MB, the same keys in every window | 211 | 133 | 167, 167 |
| 121 MB, 1% of the keys missing at random | 366 | 228 | 231, 231 |
| A summary in 32 publications | 20.6 | 13.4 | 18.1, 12.0 |
| The gateway's CPU time for that summary | 24.4 | 22.3 | 9.2, 8.1 |

Arrow's native buffers go to the socket without the library's 8 KiB copies. With constant keys, two
thirds of the sending thread's time is then the socket write. The rest of the gateway's work is
receiving and hashing blobs. Only fewer bytes would gain much more: a row has 34 bytes for an 8-byte
value, but dictionary or run-end encoding would change the column types that users receive.

I expected 4 fetches in flight instead of 16 to bring the first byte sooner. It stayed at 32 to 41 ms,
and the first case may have become slower. Batching small blobs saves CPU time, but no latency beyond
the noise: two reads of the gate and the store's read still follow each other.

The conversion to Polars took 150 to 260 ms after the download, mostly in page faults, while Python
waited for the socket half of the download's time. Converting each batch on arrival gained little,
because it cost more CPU time. Casting the keys to string views in Arrow halved Python's CPU time.

| MB/s, three medians of 7 | Arrow | Polars | pandas |
| --- | --- | --- | --- |
| Release 0.1.0 | 529, 592, 560 | 443, 411, 443 | 443, 513, 496 |
| Converting on arrival (88922a8), alternating with the release | 904, 681, 751 | 497, 470, 422 | 859, 912, 827 |
| With string views, later | 673, 601, 619 | 738, 656, 656 | 758, 711, 884 |

## Fewer bytes

A third of a five-year interactive run's latency was its download. One loopback connection carries about 1.6 GB/s, and a row has 36
bytes for one value, so only fewer bytes could help. Over a 1 Gbit/s link the same download takes over a second.

| option | outcome |
|---|---|
| Dictionary and run-end types | Not built: users would receive other types, and Polars reads no run ends |
| Arrow's LZ4 buffers | Not built: offsets and values don't compress, and readers in Java need another library |
| Read while the run computes | Not built: a short run's tasks all end together |
| Several connections | Not built: it saves no CPU time and no bytes |
| A content coding with 10 bytes a row, which the client expands | Chosen (56bb5fe5). The caller gets the same Arrow bytes, and curl is unaffected |

One result of 3.7 million rows, 129 MB as Arrow, alternately on a machine with a load average of 40 to 70:

| client | plain, least and median | packed | the client's CPU time, plain and packed |
|---|---|---|---|
| Java, 40 downloads | 96, 127 ms | 43, 64 ms | 42, 50 ms |
| Python `to_arrow`, 9 downloads | 149, 195 ms | 127, 143 ms | 83, 115 ms |
| Python `to_polars` | 156, 217 ms | 120, 137 ms | 127, 115 ms |

The gateway's conversion and sending fell from 54 to 17 ms for the desk's mean run. The CLI took 0.5 s either way. The client is now the
limit, and a third of its time gathers keys. Reusing its arrays gained nothing that I could measure.

## A tiny run

A submission made five calls in sequence: read the snapshot, read the cluster's load, submit, register
the flow's version, wait. Since 8ee3058 the first two overlap, and so do the last two. Medians of 300
requests in ms, on one connection:

| Request | Before | After |
| --- | --- | --- |
| Ping | 3.0 | 2.3 |
| One catalog read | 7.5 | 6.3 |
| A run whose window is published | 22.0 | 17.4 |
| A new run, first 300 | 51.4 | 44.7 |
| A new run, next 300 | 41.8 | 34.6 |

The unchanged requests gained about as much, so the overlap's own gain is not established. The target
of 30 ms is missed under this load, where one catalog read alone adds 4 ms.
