# A gateway that resumed restored a replaced specification

- **Found by:** a tester, a model.
- **Symptom:** An abandoned import with `--spec` put its old time zone back.
- **Cause:** Its file was skipped, so it made no fenced commit, and the specification was written outside the request's fence.
- **Fix:** An import that stores a named specification first claims that name under its fence, and its write fails if the entry has changed since.
- **Test:** `AbandonedRequestIT.delayedImportDoesNotRestoreAReplacedSpecification`.
- **Cost:** One catalog write for such an import. Before `cluster upgrade`, an import with new rows still writes after its commit, without the claim.
