# Another user's run of a later range makes the download of an alias fail

Open.

- **Found by:** a developer, a model.
- **Symptom:** `results get` of the alias without `--to` is refused for the gap before that range.
- **Cause:** The [refusal of gaps](bug-version-download-hides-gap.md) covers all later publications of the flow.
- **Attempt:** Omitting them gave [a stale answer](bug-default-download-omits-published-windows.md), because a gateway cannot tell a backtest from an account that publishes for the owner.
- **Test:** `known-bugs/other-users-later-run-breaks-alias-download/repro.py`.
