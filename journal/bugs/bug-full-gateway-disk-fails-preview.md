# A gateway's full disk failed previews without a failover

- **Found by:** a tester, a model.
- **Symptom:** With one of two gateways full, about half of all previews failed with `RUN_FAILED`.
- **Cause:** A lack of space was reported as a preview that is too large.
- **Fix:** The preview's request fails with `DISK_FULL`, so clients try another gateway.
- **Test:** `PreviewSpoolTest` and `PreviewIT.repeatsAPreviewWhoseGatewayHasNoDiskSpace`. They remove the spool's directory, whose usable space is then 0 bytes.
