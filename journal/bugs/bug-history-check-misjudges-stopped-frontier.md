# The history check reports P17 for rows that follow a frontier which has just stopped

Fixed in the checker, with [two times for each version](../two-times.md).

- **Found by:** `history_check record --seed 9917 --seconds 150` at 1815cbec, with 18 violations of P17 and no others.
- **Symptom:** The four that it printed belong to one import of 20 rows. They are known 2.3 s before that import began.
- **Cause:** Their known times follow the dataset's stopped frontier by 1 to 4 ns, as the manual says. The last seal showed that frontier only 0.15 s after it had stopped. `follows_stopped_frontier` needs a gap of over `CLOCK_TOLERANCE`, so it took the frontier for a moving one.
- **Not checked:** the other 14, and why the frontier stopped, which was during a partition.
- **Fix:** A frontier now stops only at `dataset close`, whose answer the client records. `check_stamp` expects exactly 1 ns after that frontier, and otherwise a stamp between the request and its answer, with no exemption.
- **Test:** The mutations "a stamp 2 ns after a closed frontier" and "a stamp before its import".
