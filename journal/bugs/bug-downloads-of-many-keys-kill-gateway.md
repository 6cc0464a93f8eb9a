# Simultaneous downloads of a window with many keys or outputs killed the gateway

- **Found by:** a tester, a model.
- **Symptom:** 100 readers downloaded one window of 1,000,000 keys, or of 8,000 keys and 900 mostly null outputs. The gateway exited with `OutOfMemoryError`.
- **Cause:** A download decoded its window before it reserved memory, and kept it while it waited. It reserved only for values. The key table of an opened blob and the keys in the writers' batches were in no budget. A reader of some keys decoded all rows of a small or shared blob without a reservation, and kept its key table between windows.
- **Fix:** `DownloadConsumer` reserves for values and keys from the blob's index, before any format decodes them. A blob's reservation includes its opened index. Subscriptions also reserve the rows that they decode and discard, and `KeySelector` references a key table weakly. A larger reservation alone would let the waiting downloads fill the budget with their blobs. So a download whose window does not fit releases its blobs, waits until the window and one blob fit together, and fetches them again. The last download that was admitted thus has room for its blob. An Arrow download writes its schema with its first window, because a wide schema started the response and turned a refusal into a cut-off body.
- **Test:** `GatewayHeapIT.survivesStalledDownloadsOfLargeWindows`, and `WindowReaderTest.holdsNoBlobWhileTheConsumerWaitsForMemory`.
- **Cost:** Fewer large downloads run at once: five of a million short keys on the default heap, and [later two](bug-four-slow-downloads-refuse-all-others.md). One that had to wait fetches up to four blobs twice. If the budget is full and every download's next window or blob is larger than its earlier ones, they still wait for each other, until one is refused after 10 s.
