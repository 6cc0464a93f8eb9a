# `feed send -` stopped at a JSON line without an optional field

- **Found by:** the tester of revisions, a model.
- **Symptom:** A line that lacked a field of `--type` or `--columns` was refused if it arrived alone.
- **Cause:** Each block of stdin was a file, which must have every named column.
- **Fix:** Stdin follows Kafka's rule: such a field may be absent, and a similar name is refused until the right one has appeared.
- **Test:** `FeedDecoderTest.blockOfAStreamMayOmitANamedFieldButNotMisspellIt`.
- **Cost:** A wrong name that resembles no field gives nulls.
