# The retry of a stream moved a reverted dataset's frontier to the present

- **Found by:** a tester, a model.
- **Symptom:** The corrected history that was imported next became known at its import, so a backtest missed it.
- **Cause:** The retry held its imported datasets by name, although it read an earlier generation.
- **Fix:** A hold is refused if the stream reads a superseded generation.
- **Test:** `AliasAndSealIT.retriedStreamDoesNotMoveARevertedFrontier`.
- **Cost:** One more catalog read for such a stream. Its retry no longer publishes the windows up to the revert.
