# An upload outlasted its user's removal

- **Found by:** the operator tester, a model.
- **Symptom:** An import committed rows that were sent 10 seconds after `user remove`, `user token` or a demotion. A slow JSON request did the same.
- **Cause:** A request was authenticated only before its body was read.
- **Fix:** Access is checked again after every body, and an import checks it after staging its rows. The check also fails if the user is no longer an admin, because the request skipped the checks of grants.
- **Test:** `IndirectAccessIT.revocationRefusesAnImportInProgress` and `revocationRefusesAJsonRequestInProgress`.
- **Cost:** Replacing a token fails the uploads in progress that use the old one. A demoted admin must repeat downloads and subscriptions too.
