# A refused `flow alias` kept a retained version for ever

- **Found by:** a tester (a model).
- **Symptom:** The rows of a version stayed stored although the move of an alias to it had been refused.
- **Cause:** The route pinned the version before it validated the move.
- **Fix:** It pins after the move. If the gateway is lost in between, the evictor finds the alias and pins the run.
- **Test:** `RetentionIT.pinsAliasesAndReadersKeepWindows`.
- **Cost:** None.
