# A new time flag was not stored as a second source

- **Found by:** a tester, a model.
- **Symptom:** After one import with `--event-time-shift`, the next file of a source that had needed no flags was read as before.
- **Cause:** Only a specification with a flag for the key or a time could be contradicted.
- **Fix:** The import asks the selector how its file would be read without flags, and stores its own flags if the key or times differ. A flag that restates a default is no difference.
- **Test:** `SourceSpecIT.storesANewTimeFlagOfASourceThatNeededNoFlags`.
- **Cost:** Later imports of such a dataset need `--spec`, as the manual said.
