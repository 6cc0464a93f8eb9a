# A `Run` could not be passed to a `multiprocessing.Pool`

- **Found by:** a tester, a model.
- **Symptom:** `Pool.map` over runs raised `TypeError: cannot pickle`.
- **Cause:** `Transport` was pickled with its connection pool.
- **Fix:** It pickles its configuration instead.
- **Test:** `test_transport_can_be_sent_to_another_process`.
