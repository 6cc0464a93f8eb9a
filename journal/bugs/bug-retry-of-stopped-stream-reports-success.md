# `runs retry` of a stopped stream reported success

- **Found by:** a tester of live mode, a model, as a lead.
- **Symptom:** The command printed the id and exited with 0, and nothing resumed.
- **Cause:** The gateway returns a run that has succeeded unchanged, and the command prints only its id.
- **Fix:** The command fails and names `live start`. The HTTP API and the clients still return the run with its state.
- **Test:** `IndirectAccessIT.retryOfAStoppedStreamMovesNoFrontier`.
- **Cost:** None.
