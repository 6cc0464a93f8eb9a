# Another user's backtest makes the download of an alias fail

Open.

- **Found by:** a tester of the gateway, a model.
- **Symptom:** After a reader had an earlier range of the flow computed, `results get` of the alias without `--from` was refused for the gap.
- **Cause:** The [refusal of gaps](bug-version-download-hides-gap.md) covers all publications of the flow. Release 0.4.0 returned the same rows with a hidden gap, which is worse.
- **Attempt:** None. A fix would limit the default range to the version's own runs.
- **Test:** `known-bugs/other-users-backtest-breaks-alias-download/repro.py`.
