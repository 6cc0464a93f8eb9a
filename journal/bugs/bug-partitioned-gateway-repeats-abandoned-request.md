# A partitioned gateway executed an abandoned request

- **Found by:** the core tester, a model.
- **Symptom:** After a partition of 6 s, a seal that the client had repeated elsewhere was executed again between the next day's files.
- **Cause:** The request got its start time only once it reached the catalog, and the partition had hidden the disconnection.
- **Fix:** A token also has the time of its arrival at the gateway. A target refuses it if a request that arrived over 2 s later has changed that target.
- **Test:** `AbandonedRequestIT.datesARequestFromItsArrivalAndNotFromItsAuditEntry` and `RequestFenceTest`.
- **Cost:** A request that waited for the catalog and was overtaken fails with `TIMEOUT`.
