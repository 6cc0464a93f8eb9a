# A producer started without an audit entry

- **Found by:** the access tester, a model.
- **Symptom:** A first `open` with `resume` changed a dataset unrecorded.
- **Cause:** A resumption is not recorded, but created a missing producer.
- **Fix:** Only an existing producer may resume.
- **Test:** `AccessRulesTest`.
- **Cost:** A first `open` must not set `resume`.
