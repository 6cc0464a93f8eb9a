# A burst of new keys stalls a dataset's streams, and can kill a worker

Open. No fix has been tried.

- **Found by:** a tester, a model.
- **Symptom:** A feed of 500 keys had 1.5 million other keys within 15 s. On two workers of 950 MB, three streams stayed `running` and published nothing until the trial ended 120 to 150 s later, often without a `wait_reason`. One of them read only two keys. That happened in 4 of 4 trials, and in one a worker exited with `OutOfMemoryError`. As many rows for 8,000 keys passed.
- **Cause:** This is inferred from the logs. `AggregatorKeys` belongs to the `PartitionHost`, never drops a key, and has the dataset's keys whatever the streams select. An aggregator of 400,000 to 660,000 keys needs under half of the heap, so it gets `OVERLOADED` and is loaded again for ever. `RunningAggregator.advanceAggregator` reserves for new keys only after it has folded them, and they stay after the reservation is released. [Keys that expire](bug-expired-keys-stop-stream.md) share that cause.
- **Test:** `known-bugs/key-burst-kills-workers`.
