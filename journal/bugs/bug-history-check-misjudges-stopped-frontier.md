# The history check reports P17 for rows that follow a frontier which has just stopped

Open, in the checker.

- **Found by:** `history_check record --seed 9917 --seconds 150` at 1815cbec, with 18 violations of P17 and no others.
- **Symptom:** The four that it printed belong to one import of 20 rows. They are known 2.3 s before that import began.
- **Cause:** Their known times follow the dataset's stopped frontier by 1 to 4 ns, as the manual says. The last seal showed that frontier only 0.15 s after it had stopped. `follows_stopped_frontier` needs a gap of over `CLOCK_TOLERANCE`, so it took the frontier for a moving one.
- **Not checked:** the other 14, and why the frontier stopped, which was during a partition.
- **Next:** Let the checker learn that a frontier has stopped from a second source, such as the dataset's state, and have that change reviewed.
