# On 1,000 nodes, too many small runs delay the feed by minutes

Open. No fix has been tried, and no script shows it on one machine.

- **Found by:** the [sixth trial on 1,000 nodes](../thousand-nodes.md#trial-6).
- **Symptom:** Beside 3,100 streams and 500 to 3,100 offered runs a second, the feed's slowest acknowledgement took 80 and 120 s in two attempts. Streams lagged by up to 51 s in the first, and missed the end of the second. The fifth trial had a lag of at most 18 s, so this may be a regression.
- **Cause:** Not proven. Nothing refuses submissions while the catalog's reads queue, because the gateway's planning permits cover only the compilation. The feed's batches share that queue, and their staging took 320 to 380 ms in the mean.
- **Test:** None. It needs `CommitRateBenchmark` beside `DeskBenchmark --classes live --streams 3100` on many machines.
