# A store whose index was full moved nothing to the bucket

- **Found by:** a tester, a model, by reading.
- **Symptom:** A store with many small, recent blobs started no move. It would refuse writes, or a restore, at about 2.3 million blobs.
- **Cause:** Only age and bytes made a blob due.
- **Fix:** `--local-percent` also applies to the number of blobs that the heap can index. A restore already waits for moves. Without a bucket, its refusal says to raise the heap.
- **Test:** `StoreNodeTest.startsMovesWhenItsIndexFillsUp`. No restore of that size was run.
