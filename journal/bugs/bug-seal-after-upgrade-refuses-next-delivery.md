# After an upgrade from 0.5.0, a default seal passed the greatest known time

- **Found by:** a tester, a model.
- **Symptom:** The sealed frontier moved to the moment of a late import, and the next delivery was refused.
- **Cause:** The catalog has only the visible times of rows that 0.5.0 deferred, and used their maximum as that of the known times.
- **Fix:** `SealPlanner` reads the known times from the unsealed segments of such a dataset, and the command carries their maximum. Before `cluster upgrade` it sends that time as the frontier of a single dataset, and refuses a seal of several.
- **Test:** `UpgradeIT.keepsTheViewsOfDeferredRowsAndReadsThemAsStated`.
- **Cost:** One more catalog query for each default seal. Those segments are read at each seal until a delivery is known after the last deferred row became visible.
