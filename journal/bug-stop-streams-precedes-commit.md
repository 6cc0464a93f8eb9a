# `--stop-streams` stops streams for a change that can still be refused

Open.

- **Found by:** the access tester, a model.
- **Symptom:** The streams ended while the dataset still had its old generation.
- **Cause:** The gateway stops them before it sends the commit.
- **Attempt:** Stopping them after the commit [was worse](bug-stop-streams-leaves-failed-upstream-runs.md), and was undone. A fix needs the commit to tell the streams to end instead of failing.
- **Test:** `known-bugs/stop-streams-precedes-commit/repro.py`.
