# A run's error showed every reader a key of a private dataset

- **Found by:** a tester (a model), with several users on one cluster.
- **Symptom:** `GET /v1/runs` and a run's attempts quoted a record's key and date to a user who could not read the results.
- **Cause:** Only results passed the guard.
- **Fix:** Every description of a run omits the error's message, the notes and the attempts' details unless its user may read the run's results.
- **Test:** `PrivacyIT.onlyReadersSeeTheErrorOfARun`.
- **Cost:** One more catalog read for a user who is no administrator, if the answer has an error, a note or attempts.
