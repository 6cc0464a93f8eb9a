# A misdated file was accepted again with the right known times

- **Found by:** a tester, a model.
- **Symptom:** The correct rows became later revisions, and the early ones stayed.
- **Cause:** A file's id includes its name or `--known-at` under some flags, and only the id of the new flags was looked up.
- **Fix:** A file without a time of its own is looked up under the ids of all those flags. For `--known-at`, up to 1,000 imported files are compared.
- **Test:** `SourceSpecIT.refusesAFileAgainWithAnotherSourceOfItsKeyOrKnownTimes`.
- **Cost:** Three ids are looked up for each file instead of one. A file that gets its time from its name or `--known-at` in the second import is still a new vintage.
