# A named specification did not store a flag of a delivery that omitted a column

- **Found by:** a tester, a model, in the unreleased change to [one specification for each file](../one-specification-for-each-file.md).
- **Symptom:** `--spec default --null-value=-999` succeeded, and the next file's -999 was a price.
- **Cause:** An import that drops a stored flag stores nothing.
- **Fix:** An import that would change a specification must have all of its columns.
- **Test:** `SourceSpecIT.refusesToChangeASpecificationByAFileThatOmitsOneOfItsColumns`.
- **Cost:** None.
