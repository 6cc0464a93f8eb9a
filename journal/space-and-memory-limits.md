# Limits on store space and gateway memory

## Problem

On 0.3.0, with 2 workers of 950 MB and one gateway:

| Load | 0.3.0 | Now |
|---|---|---|
| A run with 640 MB of output on stores of 300 MB | Failed after 58 s, with the feed and a stream; no warning | Refused at submission |
| 60 slow Parquet downloads of one user | The gateway terminated | All 60 answered |
| `explain` beside four unread exports | HTTP 429 after 10 s | 0.07 s |
| A sweep over 8,000 symbols, imported 20 at a time | Estimated at 20 keys; both workers terminated | 7,774 keys; 20 of 20 runs in 5 s |
| A Python POST to a host that drops packets | 60 s | 3.1 s |

These are single runs on a shared machine.

## Stores

An estimate alone cannot protect the feed, because it can be wrong and several runs can each fit. So the store enforces reserves by priority, and the estimate only saves the user a slow failure. The estimate assumes a row for every key, which would refuse a flow with a narrow universe for good. A flag to override it would be passed by habit; instead, published windows of the flow replace the estimate.

A producer on full stores reported `STALE_FENCE_TOKEN`: its lease expired during the retries, and the store checked the token and the space concurrently. Checking the space first fixed both clients without changing either.

A test with a 20 MB store was refused at half its capacity. That was no leak of pending bytes, as first suspected: the free space came back at once, which fits the store copying a pack to reclaim an orphan.

## Gateway memory

Blobs had a budget, but writers' buffers, scans and feed bodies had none or their own. With one plain semaphore, downloads that hold a writer would wait for each other's blobs. The budget therefore has three levels, and a holder waits only at a higher one. Bodies reserve each block as it arrives, because reserving the declared length lets a client hold memory without sending anything.

## Key estimate

Each segment carries its 128 least key hashes, and the catalog merges them. That is about 600 bytes in the log for each feed batch, with a standard error of 9%. The exact count of the largest segment is used unless the sketch exceeds it by three standard errors, so datasets that were estimated exactly still are. The sketch counts the keys of all time, and overestimates a dataset whose keys expire.

## Python connections

urllib3 uses one timeout for connecting and for writing, so an upload's long write timeout also applied to connecting. A connection class now separates them. For a pooled connection, keep-alive probes cover a silent read and `TCP_USER_TIMEOUT` an unacknowledged request. Uploads do not set the latter, because it also ends a connection whose receiver is merely slow. Only the new connection was measured.
