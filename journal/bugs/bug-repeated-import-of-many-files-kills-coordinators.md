# A repeated import of many files ended the coordinators

- **Found by:** the core tester, a model.
- **Symptom:** The repeat of an import of 20,000 files with 25 kB of flags exhausted their heaps.
- **Cause:** Each file's entry has its import's flags, and both the lookup and the commit decoded all entries into one list.
- **Fix:** The gateway looks files up in pages and shares equal flags, and the commit only counts them.
- **Test:** `GatewayHeapIT.repeatsAnImportOfManyFilesWithLongFlags`. Without the fix, its lookup has a reply of 150 MB and fails.
- **Cost:** One read for each 128 files.
