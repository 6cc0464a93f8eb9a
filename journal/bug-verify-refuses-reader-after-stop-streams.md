# `results verify` refused readers after `--stop-streams`

- **Found by:** a tester of the gateway, a model.
- **Symptom:** Verifying a live reader gave `BEYOND_FRONTIER`.
- **Cause:** Streams were stopped after the commit, so a reader published past the old generation's frontier.
- **Fix:** That of [the failed upstream runs](bug-stop-streams-leaves-failed-upstream-runs.md), which has the test.
