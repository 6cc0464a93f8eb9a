# A private dataset of a former version locked an alias

- **Found by:** the operator tester, a model.
- **Symptom:** Consumers got `PERMISSION_DENIED` for windows of the alias's current version, which they could read.
- **Cause:** Access was checked for every version in the alias's history.
- **Fix:** It is checked for the versions whose windows the request selects.
- **Test:** `VersionResultsIT.aliasNeedsAccessOnlyToTheVersionsOfTheRequestedWindows`.
- **Cost:** A subscription reads the alias's history twice at its start.
