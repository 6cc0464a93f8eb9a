# Java plug-ins ran unconfined without bubblewrap

- **Found by:** a model, by reading the manual and the journal.
- **Symptom:** A node without a working bubblewrap ran users' code with its own files, secret and network, and only its log said so.
- **Cause:** The refusal was opt-in, so that plug-ins of 0.5.0 kept working on macOS and in Docker.
- **Fix:** The node refuses unless `FENCELINE_REQUIRE_SANDBOX` is `0`. The test suite sets that, and still confines where it can.
- **Test:** `JavaSandboxTest.isRequiredUnlessTheOperatorTurnsThatOff` and `runsUnconfinedWithoutAWorkingBubblewrapUnlessItIsRequired`.
- **Cost:** Such nodes need the variable for Java plug-ins.
