# `cluster restart` never ended with two copies in two failure domains

- **Found by:** a tester, a model.
- **Symptom:** It restarted the coordinators, and then waited for ever to stop the first store.
- **Cause:** A store is safe to stop only if the others can take a write, which needs two failure domains. Such a cluster never has them.
- **Fix:** A restart waits for another failure domain only if one is registered. It still waits for an intact other copy of each blob. Refusing the command would have taken the upgrade without a stop from the manual's smallest cluster.
- **Test:** `RollingRestartIT.restartsTwoStoresAndAWorkerThatPausesWhileItDrains`. The class's test under load also passed once with two stores.
- **Cost:** In such a cluster, writes wait while a store restarts. `cluster check-stop` still refuses, because it cannot know that the store returns.
