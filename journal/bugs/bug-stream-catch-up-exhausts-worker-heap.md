# A stream that started a few minutes back killed every worker

**Found by:** a tester (a model) of stress at the limits.

**Symptom:** A stream of 100 aggregates over 8,000 keys, started 200 bars back, made both workers exit with `OutOfMemoryError`.

**Cause:** `BarSupply` limited each series and not their sum. The hosts then folded all past steps without a reservation, and each pinned log could keep 96 MiB.

**Fix:** Past steps are pinned in [one account](../feed-memory.md) before they are folded or fetched. A stream that is refused catches up from blocks.

**Test:** `StreamMemoryIT`, `FeedMemoryTest`.

**Cost:** Such a stream starts from blocks.
