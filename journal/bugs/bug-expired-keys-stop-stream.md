# A stream over keys that expire stalls, although each window is small

Open. No fix has been tried.

- **Found by:** a tester, a model.
- **Symptom:** Each second had 10,000 keys that never returned. On two workers of 950 MB, a stream without a lookback stopped at window 138 in 2 of 2 trials, after 1.38 million keys. It stayed `running`, and no sample had a `wait_reason`. The same 10,000 keys in every second passed.
- **Cause:** `PartitionHost.keys` outlives its aggregators and never drops a key, so a reloaded aggregator needs as much memory as the failed one. That is below half of the heap, so the error is `OVERLOADED` and never final. [A burst of keys](bug-key-burst-kills-workers.md) shares that cause. A clear failure would not fix this bug, because no older key can affect a window.
- **Test:** `known-bugs/expired-keys-stop-stream`.
