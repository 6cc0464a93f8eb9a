# `parse_time` was null for ISO 8601's basic format

- **Found by:** a tester, a model.
- **Symptom:** `20240315`, an offset such as `+0530` and a decimal comma gave null without a note.
- **Cause:** The parser had only the extended format.
- **Fix:** Language version 6 rewrites those spellings to the extended format before it parses. Stored flows keep the old parser.
- **Test:** `OtherKeysTest.dateColumnsAreSecondsPerBarAndPerRecord`.
- **Cost:** Three regular expressions for each parsed string, which I did not time. A flow that parses a column gets a new id.
