# A slow subscriber missed the cancellation of a newer stream

- **Found by:** a tester of live mode, a model.
- **Symptom:** It got all windows, and ended normally where a prompt subscriber got `CANCELLED`.
- **Cause:** The session moved only to running streams, and reported the outcome of the one that it had followed.
- **Fix:** It also moves to the version's last stream if that has ended.
- **Test:** `StreamHandoverIT.slowSubscriberGetsTheOutcomeOfTheLastStream`.
- **Cost:** None.
