# Stores freed evicted results minutes late

- **Found by:** a tester (a model).
- **Symptom:** With `--retain 83s`, the stores still had all rows 65 s after the expiry.
- **Cause:** Nothing told the stores of an eviction, and they ask about a blob only when its age has doubled.
- **Fix:** The evictor sends each store `RecheckBlobs`. The shard still gives the verdict, so a lost or wrong request costs only time.
- **Test:** `InventoryTest.asksAboutACommittedBlobAtOnceOnRequest`.
- **Cost:** One request to each store for each eviction, from feature level 4 on.
