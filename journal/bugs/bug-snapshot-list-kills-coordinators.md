# A snapshot listing ended the coordinators

- **Found by:** the imports tester, a model.
- **Symptom:** 1,000 snapshots of 20,000 columns exhausted the heap.
- **Cause:** One reply held every schema of every snapshot.
- **Fix:** The catalog returns bounded pages, and omits the schemas past a limit.
- **Test:** `SnapshotListTest`.
- **Cost:** A listing has at most 200,000 datasets and 100,000 columns.
