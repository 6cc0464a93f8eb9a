# `feed send -` accepted a field name that no line has

- **Found by:** the tester of the import fixes, a model.
- **Symptom:** With a wrong `--deleted`, cancelled trades stayed visible.
- **Cause:** The fix for optional fields let any named field be absent.
- **Fix:** The field must have appeared in an earlier line, or be a column of the dataset.
- **Test:** `FeedDecoderTest.blockOfAStreamMayOmitANamedFieldButNotMisspellIt`.
- **Cost:** None.
