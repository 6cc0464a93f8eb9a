# A snapshot listing ended the coordinators

- **Found by:** the imports tester, a model.
- **Symptom:** 1,000 snapshots of 20,000 columns exhausted the heap.
- **Cause:** One reply held every schema of every snapshot.
- **Fix:** The catalog returns bounded pages without schemas.
- **Test:** `SnapshotListTest`.
- **Cost:** Listed snapshots have no columns, and a listing has at most 200,000 datasets.
