# Full stores never evicted expired results

- **Found by:** a tester (a model).
- **Symptom:** A feed had filled the stores. Every eviction failed with `DISK_FULL`, and the feed stayed refused although 64% of the space had expired.
- **Cause:** An eviction stores the hashes before it frees the rows, and that write had to leave 2.5% of the space free.
- **Fix:** A store recognizes the blob by its lease's resource, and admits it beyond its space, into half of the 256 MiB that it leaves free on its disk; see [the decision](../eviction-records.md).
- **Test:** `SpaceGuardTest.admitsOnlyAnEvictionToAFullStore`.
- **Cost:** A full store exceeds `--store-capacity` by the hashes, 32 bytes for each window, until the rows are deleted.
