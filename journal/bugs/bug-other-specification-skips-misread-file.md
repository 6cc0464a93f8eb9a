# Another specification skipped a misread file

- **Found by:** a tester, a model.
- **Symptom:** A file that was read in the wrong zone was "already imported" under the right `--spec`.
- **Cause:** With a specification, only typed flags were compared, so that a changed specification skips its old files.
- **Fix:** All flags are compared unless a version of the named specification has read the file.
- **Test:** `SourceSpecIT.refusesAFileThatAnotherSpecificationHasRead`.
- **Cost:** None.
