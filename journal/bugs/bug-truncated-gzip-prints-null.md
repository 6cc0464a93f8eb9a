# A truncated gzip stream on `feed send -` printed `error: null`

- **Found by:** a tester, a model, as a lead.
- **Symptom:** The error had neither a code nor a cause.
- **Cause:** The decompressor's `EOFException` has no message.
- **Fix:** `feed send` reports it as `INVALID_INPUT`.
- **Test:** `FeedIT.namesATruncatedGzipStream`.
