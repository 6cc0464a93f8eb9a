# A flow named `a/b` supplied versions of the flow `a`

- **Found by:** the access tester, a model.
- **Symptom:** `momentum@latest` returned the results of `momentum/fast`.
- **Cause:** `FlowRegistry` took every key under `OWNER/NAME/` for a version, and numbered versions by position.
- **Fix:** It takes the number from the key, and skips other keys. `FlowAliases` skips them too. Stored entries need no migration.
- **Test:** `FlowVersionIT.nameWithSlashAddsNoVersionToItsPrefix`.
- **Cost:** An affected name can have gaps in its numbers.
