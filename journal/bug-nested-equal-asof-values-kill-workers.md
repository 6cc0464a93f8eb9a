# Equal `asof` values in nested joins end the workers

Open.

- **Found by:** a tester of the fixes, a model.
- **Symptom:** One computed `asof` is nested in 16 `previous` joins over 4.5 million quotes. With corrections, the workers run out of heap. Release 0.4.0 refuses the run.
- **Cause:** By reading, `InputUsage` [counts](bug-computed-asof-values-kill-workers.md) equal joins once across nesting scopes, and `RecordValues` computes each.
- **Attempt:** None for this case.
- **Test:** `known-bugs/nested-equal-asof-values-kill-workers/repro.py`.
