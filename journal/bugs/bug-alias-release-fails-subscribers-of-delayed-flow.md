# Releasing a version of a flow with a delay failed its subscribers

- **Found by:** a tester of live mode, a model.
- **Symptom:** After the guide's steps, `live start` of the new version and a move of the alias, every subscriber got `INVALID_STATE`.
- **Cause:** A new stream began with the first window that ends after the present, while a running one is a delay behind that. Nobody published the windows between.
- **Fix:** A stream begins by default with the first window whose as-of time is after the present.
- **Test:** `StreamHandoverIT.newVersionStartsWithTheWindowsThatItsDelayStillWithholds`.
- **Cost:** A stream with a delay now also publishes the windows that ended within one delay before its start.
