# One killed worker failed the runs of a joint sweep

- **Found by:** a tester, a model. No release had it.
- **Symptom:** With 2% revisions and lookbacks of 500 bars, 5 to 8 of 32 runs failed with `TASK_DEADLINE_EXCEEDED` after a worker's kill.
- **Cause:** A retried task waited for its group's block, which one thread computes for all 32 runs. Only an estimate bounds that block, and it took over a minute.
- **Fix:** A retried task evaluates its run alone, as it would outside a sweep.
- **Test:** `SharedColumnsIT.retriesTheRunOfAJointSweepByItself`.
- **Cost:** A retried task repeats its share of the block. The other runs of such a sweep still publish nothing until the block ends, which was over 80 s on busy cores in the tester's script.
