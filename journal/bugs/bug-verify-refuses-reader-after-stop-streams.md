# `results verify` refused readers after `--stop-streams`

- **Found by:** a tester of the gateway, a model.
- **Symptom:** Verifying a live reader gave `BEYOND_FRONTIER`.
- **Cause:** Streams were stopped after the commit, so a reader published past the old generation's frontier.
- **Fix:** A dataset's frontier is compared with the last window that reads it, which for a reader is its upstream flow's.
- **Test:** `OwnershipIT.commitStopsAChainOfStreamsWithoutItsGateway`.
