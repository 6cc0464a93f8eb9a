# The CLI cannot download a preview that computes for over a minute

- **Found by:** the clients tester, a model
- **Trigger:** `run --preview -o FILE.parquet` of a flow that takes over 60 s.
- **Symptom:** `UNAVAILABLE` after 60 s on each gateway.
- **Cause:** A gateway sends nothing until the preview is computed, and downloads had the default read timeout.
- **Fix:** All downloads of rows and hashes go through `FencelineClient.openDownload`, which gives a preview one hour, as Python does.
- **Test:** `SlowGatewayTest.onlyAPreviewMayOutlastTheReadTimeout`.
- **Cost:** A download of a run first reads its status. A preview's download waits up to an hour on a paused gateway, and a longer preview still needs a subscription.
