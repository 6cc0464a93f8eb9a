# One on-seal run started a run at every seal, until its owner could submit nothing

- **Found by:** a tester, a model.
- **Symptom:** With `max_active_runs=5` and paused workers, one on-seal run became 11 running runs, and the next submission got 429.
- **Cause:** Each seal asked for all windows up to it, and no unfinished run contained them all.
- **Fix:** An on-seal run starts a run only once its previous one has ended. Its cursor could not pass that run's windows anyway.
- **Test:** `AliasAndSealIT.onSealRunHasOneUnfinishedPublicationAtATime`.
- **Cost:** The windows of a seal that arrives during a publication start up to a second after its end, not beside it.
