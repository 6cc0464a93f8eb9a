# A flipped bit in a backup pack's count hid all its blobs

- **Found by:** a tester, a model.
- **Symptom:** A restore listed every blob of that pack as missing, although all were intact.
- **Cause:** The salvage of a damaged list trusted the count in the pack's footer.
- **Fix:** It finds the list's start from the sizes, which must account for the whole file, and uses the count only if they do not.
- **Test:** `BackupPackTest.salvagesEveryEntryAfterAnyFlippedBitOfTheFooter`.
- **Cost:** A restore reads up to 4.5 MiB more of each damaged pack.
