# A repeated `model add --live` added its version twice

- **Found by:** a tester (a model), checking histories.
- **Symptom:** An answer was lost, and the CLI repeated its request after another version had arrived. A stream published the scores 0, 1, 2, 1, and the CLI printed only the second known time.
- **Cause:** Each attempt opened a new session of one producer, and appended the next sequence.
- **Fix:** The request has an `idempotency_key`, which the Java client and the CLI generate. Each key has its own producer with one batch, so the catalog's rule for repeated batches applies, and no replicated command changes. Comparing the file with the stored versions was rejected, because a user may return to an earlier model on purpose.
- **Test:** `RepeatedRequestIT.liveModelIsAddedOnceForEachIdempotencyKey`.
- **Cost:** The catalog keeps a producer for each live version. A gateway of 0.6.0 refuses the new field.
