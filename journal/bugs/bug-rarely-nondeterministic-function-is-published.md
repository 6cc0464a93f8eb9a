# A Python function that was nondeterministic only on ties was published

- **Found by:** a tester, a model.
- **Symptom:** A function that took the best result in the order of its threads was published, and its replay failed with `HASH_MISMATCH`.
- **Cause:** Only a task's first call and every 16th were repeated.
- **Fix:** Every call is repeated and compared before the commit. Two runs of a tie can still agree by chance, so this makes a wrong publication less likely and cannot exclude it.
- **Test:** `PythonPluginTest.comparesEachCallWithAnotherWorkers`.
- **Cost:** Each call is computed twice instead of 1.06 times, and sends its table to another worker.
