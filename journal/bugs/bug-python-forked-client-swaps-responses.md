# Forked Python processes receive each other's results

- **Found by:** the clients tester, a model
- **Trigger:** plain use. A script connects, runs a sweep, and downloads the runs in a `multiprocessing.Pool`, which forks on Linux before Python 3.14. The manual does not warn of this.
- **Symptom:** `run.to_arrow()` returns the rows of another run, without an error. The runs of a sweep have equal columns, so nothing shows it. `read_history` likewise returns another key's records.
- **Cause:** Forked processes shared the keep-alive sockets of one pool.
- **Fix:** `Transport` creates a pool for each process id, an inherited subscription resumes on its own connection, and an inherited producer refuses every call.
- **Test:** `python/tests/test_client_faults.py`: `test_forked_process_opens_its_own_connection`, `test_forked_process_cannot_use_inherited_producer`.
- **Cost:** None.
