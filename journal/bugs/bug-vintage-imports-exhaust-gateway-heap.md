# Daily vintages run every gateway out of heap

- **Found by:** the imports tester, a model.
- **Symptom:** The sixth daily vintage ended both gateways with `OutOfMemoryError`.
- **Cause:** A partition decoded all stored versions of its records into one batch.
- **Fix:** `StoredRowGroups` divides them by key and event time into groups of about 32 MiB, which spill to scratch space. Partitions under `--missing-columns keep` are sized by all the columns of the dataset.
- **Test:** `StoredRowGroupsTest`.
- **Cost:** A partition with more than one group reads its segments twice, and writes the matching rows to the temporary disk. The time of an import still grows with the stored versions.
