# A Parquet file with 2,000 columns ran the gateway out of heap

- **Found by:** the imports tester, a model.
- **Symptom:** A file of 1.6 MB ended the gateway with `OutOfMemoryError`.
- **Cause:** The current page of every column stayed decoded, at 8 bytes a value.
- **Fix:** The columns share 64 MiB of decoded rows, and as much for dictionaries. `ParquetWindow` keeps only a column's share of a page.
- **Test:** `ParquetReaderTest.readsColumnsWhoseDecodedPagesExceedTheHeap` and `readsTheCellsOfTheArrowFileInChunksOfAnySize`.
- **Cost:** A page that exceeds its share is decoded once for each window.
