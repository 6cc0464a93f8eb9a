# The generations of a wide dataset exhausted the coordinators' heap

- **Found by:** the consensus tester, a model, by reading.
- **Symptom:** A coordinator with 96 MB ran out of memory within 90 reverts of a dataset with 4,000 columns.
- **Cause:** The catalog kept every generation on the heap, each with its schema. A producer's `session_id`, which a revert decodes for all of a dataset's producers, had no limit either.
- **Fix:** Earlier generations are read from the store when they are needed. A `session_id` has at most 1,024 characters.
- **Test:** `CoordinatorHeapIT`.
- **Cost:** One local read for each use of an earlier generation.
