# A scan failed if its segments exceeded the worker's cache

**Found by:** the desk's benchmark, in [trial 8](../scale-out.md).

**How it showed:** Batch runs over a recorded feed failed with `DISK_FULL`. On a worker without a usable disk cache, `latest(x, 1h)` over 20 million rows failed in the same way. It is not established that the benchmark had this trigger.

**Cause:** A scan folds key by key, so it held all segments of its bars and of `max_age` at once. Those for which the disk had no room had to fit half of the heap's size.

**Fix:** A scan whose segments do not fit becomes a `TrimmedScan`. It reads them one by one, and keeps only each key's last rows of those before its first bar. If a fold asks for more, it starts again with more. It still fails if the rows that it keeps exceed half of the heap's size.

**Test:** `TrimmedScanTest`, which also compares the hashes of random data with those of the ordinary scan.

**Cost:** A worker runs one such scan at a time, after a wait of 5 s for room, and takes up to half of its heap size more in native memory. Other scans are unchanged.
