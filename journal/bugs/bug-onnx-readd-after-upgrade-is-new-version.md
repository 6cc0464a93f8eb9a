# A float32 network was stored in a form that release 0.6.0 does not know

- **Found by:** a review of the unreleased changes, and independently a tester, a model. No release had it.
- **Symptom:** Adding a model of 0.6.0 again was refused as a new version behind the frontier. During a rolling upgrade, a new model failed the streams on workers of 0.6.0 (`onnx-model-added-during-upgrade-fails-stream`).
- **Cause:** The layer `dense_float32` had no format version and no feature level, and a repeat is recognized by the stored text.
- **Fix:** Such a network has model format 5. Before the level is raised, and for a repeat of a stored version, the gateway stores the float64 form.
- **Test:** `UpgradeIT.restoresReleasedBackup` adds the archive's network again. The mixed cluster has only the tester's script.
- **Cost:** None.
