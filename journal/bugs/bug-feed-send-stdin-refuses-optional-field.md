# `feed send -` stopped at a JSON line without an optional field

- **Found by:** the tester of revisions, a model.
- **Symptom:** A line that lacked a field of `--type` or `--columns` was refused if it arrived alone.
- **Cause:** Each block of stdin was a file, which must have every named column.
- **Fix:** Such a field may be absent once an earlier line or the dataset has had it.
- **Test:** `FeedDecoderTest.blockOfAStreamMayOmitANamedFieldButNotMisspellIt`.
- **Cost:** Until then it is refused, because [its name could be wrong](bug-feed-send-stdin-ignores-unknown-field-name.md).
