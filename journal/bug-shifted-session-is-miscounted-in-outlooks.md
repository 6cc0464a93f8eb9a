# A session that moves across the present is miscounted

Open.

- **Found by:** a tester of the fixes, a model.
- **Symptom:** An update moves the open of a closed session, and its close into the future. Earlier sessions' `sessions_left_in_month()` is then one too low, or one too high for a move into the past. Release 0.4.0 is right in the first case.
- **Cause:** By reading, [the split time](bug-delayed-open-drops-session-from-outlooks.md) can lie between the session's old and new opens.
- **Attempt:** None for this case.
- **Test:** `known-bugs/shifted-session-is-miscounted-in-outlooks/repro.py`.
