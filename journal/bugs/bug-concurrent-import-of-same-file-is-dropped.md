# A concurrent import of an equal file with other flags is acknowledged, and not stored

- **Found by:** the imports tester, a model.
- **Symptom:** Of three concurrent vintages, two were stored and three acknowledged.
- **Cause:** The catalog answered that it had the files, and the importer ignored that answer.
- **Fix:** The import restarts, and then skips or refuses the file by its flags.
- **Test:** `RepeatedRowsIT.refusesAFileThatAConcurrentImportAddedWithOtherFlags`.
- **Cost:** None.
