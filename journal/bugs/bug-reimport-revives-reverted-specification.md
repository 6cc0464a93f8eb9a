# Importing a reverted file again rewrote the specification

- **Found by:** a tester, a model.
- **Symptom:** A reverted `--spec default --null-value 0` returned with its file, and later zeros became nulls.
- **Cause:** A version named only a file id, and counted whenever the dataset had that file.
- **Fix:** Each import records a random id with its files, and a version counts only under that id.
- **Test:** `SourceSpecIT.doesNotReviveARevertedSpecificationWithItsFile`.
- **Cost:** Up to 10 bytes for each imported file. The id is recorded only after `cluster upgrade`.
