# Rarely, Ctrl-C deadlocks the Python client

- **Found by:** the clients tester, a model
- **Trigger:** One SIGINT while urllib3 takes its pool's lock.
- **Symptom:** `flush()` never returned, and the lease was not renewed.
- **Cause:** `queue.LifoQueue` acquires its lock in Python code, where an interrupt can precede the block that releases it.
- **Fix:** The pool keeps its connections in `_ConnectionStack`, which has no lock.
- **Test:** `test_client_faults.py`: `test_interrupt_leaves_the_connection_pool_unlocked` interrupts at each call and return.
- **Cost:** None.
